"""A link with max_streams gives a new viewer the tracks from before `tracks remove` and `tracks add`.

Promise: a track change applies to new viewers at once.
Trigger: a client reads master.m3u8 of a link with max_streams, and plays nothing. An administrator removes the
French dub and adds a German one. A player then opens the same link. The control omits the first read.
Expected: the player's playlist has German and no French.
"""

import re
import time

from tests.known_issues.support.edge_support import describe_response, list_tracks, send_http, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 10))
    for language, frequency in ("fr", 800), ("de", 900):
        cluster.run_ffmpeg(f"-f lavfi -i sine=f={frequency}:duration=10:sample_rate=48000 -c:a aac dub.{language}.m4a")
    cluster.run_cli("tracks", "add", "film", cluster.directory / "dub.fr.m4a", check=True)
    link_path = sign_link(cluster, title="film", account="alice", max_streams=2)
    if not IS_CONTROL:
        check_setup(send_http(cluster.gateway_address, link_path + "master.m3u8").status == 200, "the first read")
    [french_id] = [track["track_id"] for track in list_tracks(cluster, "film") if track["language"] == "fr"]
    cluster.run_cli("tracks", "remove", "film", french_id, check=True)
    cluster.run_cli("tracks", "add", "film", cluster.directory / "dub.de.m4a", check=True)
    time.sleep(10)
    response = send_http(cluster.gateway_address, link_path + "master.m3u8")
    check_setup(response.status == 200, describe_response(response))
    languages = re.findall(r'LANGUAGE="(\w+)"', response.body.decode())
    exit_with_result(languages == ["de"], "the languages ['de']", languages)
