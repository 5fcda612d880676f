"""`tracks add` of a video adds the subtitles that the title lacks, or names what it left out.

Trigger: a Matroska file is saved with embedded subtitles that are 3 s early. `tracks add` gets the corrected file,
whose cues have the same texts and other times. With --control, it gets the corrected cues as a SubRip file.
Expected: the title has a track with the corrected times, or the command says that it has left them out.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

with PublishingCluster() as cluster:
    cluster.encode_noise("source.mp4", 12)
    for name, start_times_s in (("early", (1, 3, 5)), ("corrected", (4, 6, 8))):
        cluster.write_subtitles(f"{name}-cues.srt", "hello", start_times_s)
        cluster.run_ffmpeg(
            f"-i source.mp4 -i {name}-cues.srt -map 0 -map 1 -c copy -metadata:s:s language=eng {name}.mkv"
        )
    cluster.ingest_title("film", cluster.directory / "early.mkv")
    added_file = cluster.directory / ("corrected-cues.srt" if IS_CONTROL else "corrected.mkv")
    result = cluster.run_cli("tracks", "add", "film", added_file)

    title = HlsTitle(cluster, "film")
    first_times_s = [round(title.list_cues(media["URI"])[0][0]) for media in title.list_media("SUBTITLES")]
    exit_with_result(
        4 in first_times_s or bool(result.stderr.strip()),
        "a track whose first cue is at 4 s, or a warning",
        f"first cues at {first_times_s} s and {result.stdout.splitlines()[:1]}",
    )
