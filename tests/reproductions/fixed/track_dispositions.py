"""The manifests do not identify forced subtitles and audio description (RFC 8216 4.3.4.1; the DASH role scheme).

Expected: each manifest matches its PATTERNS.
"""
import re

from local_cluster import LocalCluster, Playback, exit_with_result

PATTERNS = {
    "master.m3u8": ["FORCED=YES", "public.accessibility.describes-video"],
    "manifest.mpd": ['value="forced[-_]subtitle"', 'value="description"|AudioPurposeCS'],
}
OPTIONS = (
    "-i cues.srt -map 0 -map 1 -map 1 -map 2 -c:s srt"
    " -disposition:a:0 default -disposition:a:1 visual_impaired -disposition:s:0 forced"
)
missing_patterns = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    (cluster.directory / "cues.srt").write_text("1\n00:00:01,000 --> 00:00:02,000\nCue\n")
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mkv", 4, OPTIONS))
    playback = Playback(cluster, "film")
    for uri, patterns in PATTERNS.items():
        manifest = playback.fetch_required_file(uri).decode()
        missing_patterns += [pattern for pattern in patterns if not re.search(pattern, manifest)]
exit_with_result(not missing_patterns, "missing_patterns=[]", f"missing_patterns={missing_patterns}")
