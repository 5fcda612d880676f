"""Audio replaces the default of HLS and DASH only with --default.

Trigger: `tracks add`, without --default, of a rendition that has a lower bitrate and French audio. The title has
English audio. With --control, the added rendition has a higher bitrate.
Expected: English stays the default.
"""

import re

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

with PublishingCluster() as cluster:
    film = cluster.encode_noise("film.mp4", 10, options="-b:v 500k -metadata:s:a language=eng", size="320x180")
    cluster.ingest_title("film", film)
    bitrate, size = ("1M", "480x270") if IS_CONTROL else ("100k", "160x90")
    rendition = cluster.encode_noise("other.mp4", 10, 2, f"-b:v {bitrate} -metadata:s:a language=fra", size)
    cluster.run_cli("tracks", "add", "film", rendition, check=True)

    title = HlsTitle(cluster, "film")
    hls_defaults = [media["LANGUAGE"] for media in title.list_media("AUDIO") if media["DEFAULT"] == "YES"]
    sets = re.findall(
        r'<AdaptationSet contentType="audio".*?</AdaptationSet>', title.fetch_file("manifest.mpd").decode(), re.S
    )
    dash_defaults = [re.search(r'lang="(\w+)"', text)[1] for text in sets if 'value="main"' in text]
    exit_with_result(
        hls_defaults == dash_defaults == ["en"], "the default en", f"{hls_defaults} in HLS and {dash_defaults} in DASH"
    )
