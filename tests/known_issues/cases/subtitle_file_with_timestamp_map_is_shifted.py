"""A subtitle file beside a film is shown at the times of its cues, as after `tracks add`.

Trigger: a WebVTT file beside an MP4 film has the header X-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000, which
Apple tools write for MPEG-TS that starts at 10 s. The same file is also given to `tracks add`. With --control, it
has no such header.
Expected: both tracks show the cue at the same time, or a command warns.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

with PublishingCluster() as cluster:
    header = "" if IS_CONTROL else "X-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\n"
    subtitles = cluster.directory / "film.en.vtt"
    subtitles.write_text(f"WEBVTT\n{header}\n00:00:02.000 --> 00:00:03.000\nhello\n")
    is_saved, output = cluster.attempt_ingest(cluster.encode_noise("film.mp4", 20))
    check_setup(is_saved, output)
    output += cluster.run_cli("tracks", "add", "film", subtitles, "--language", "fr", check=True).stderr

    title = HlsTitle(cluster, "film")
    ingested_s, added_s = (title.list_cues(media["URI"])[0][0] for media in title.list_media("SUBTITLES"))
    exit_with_result(
        abs(ingested_s - added_s) < 0.1 or "warning" in output,
        "the cue at 2 s in both tracks, or a warning",
        f"{ingested_s} s from ingest and {added_s} s from tracks add",
    )
