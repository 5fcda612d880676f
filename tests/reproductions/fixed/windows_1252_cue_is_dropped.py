"""A subtitle cue in Windows-1252 is dropped without a message.

Expected: the WebVTT file has both cues, or ingest refuses the file or warns about its subtitles.
--control: the cues are in UTF-8.
"""
import re

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result

CUES = "1\n00:00:01,000 --> 00:00:02,000\nBonjour\n\n2\n00:00:03,000 --> 00:00:04,000\nDéjà vu\n"
EXPECTED = "2 cues, a refusal or a warning"
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    (cluster.directory / "cues.srt").write_text(CUES, encoding="utf-8" if IS_CONTROL else "cp1252")
    is_saved, output = cluster.attempt_ingest(cluster.encode_test_pattern("film.mkv", 6, "-i cues.srt -c:s copy"))
    if not is_saved or re.search(r"(?i)subtitle|cue|utf-?8", output):
        exit_with_result(True, EXPECTED, output)
    cue_count = Playback(cluster, "film").fetch_required_file("subtitles/0/cues.vtt").count(b"-->")
exit_with_result(cue_count == 2, EXPECTED, f"cue_count={cue_count} and no warning")
