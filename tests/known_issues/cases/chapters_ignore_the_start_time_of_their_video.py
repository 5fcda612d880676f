"""--chapters takes the chapter list of a video, and all tracks share one timeline.

Trigger: the timestamps of a Matroska file start at 5 s, as after `ffmpeg -copyts`. Its second chapter and a
subtitle cue both start 4 s after its first frame. With --control, the timestamps start at 0.
Expected: the chapter starts with the cue, at 4 s of the title.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

with PublishingCluster() as cluster:
    cluster.encode_noise("source.mp4", 20, options="-an")
    cluster.write_subtitles("cues.srt", "second chapter", [4])
    chapters = [f"[CHAPTER]\nTIMEBASE=1/1\nSTART={start_s}\nEND={end_s}\n" for start_s, end_s in ((0, 4), (4, 20))]
    (cluster.directory / "chapters.txt").write_text(";FFMETADATA1\n" + "".join(chapters))
    cluster.run_ffmpeg("-i source.mp4 -i cues.srt -i chapters.txt -map 0 -map 1 -map_chapters 2 -c copy source.mkv")
    cluster.run_ffmpeg(f"-itsoffset {0 if IS_CONTROL else 5} -i source.mkv -map 0 -c copy -copyts film.mkv")
    cluster.ingest_title("film", cluster.directory / "film.mkv", "--chapters", cluster.directory / "film.mkv")

    title = HlsTitle(cluster, "film")
    cue_time_s = title.list_cues(title.list_media("SUBTITLES")[0]["URI"])[0][0]
    check_setup(abs(cue_time_s - 4) < 0.2, f"the cue has cue_time_s={cue_time_s}")
    start_times_s = [
        chapter["start_s"] for chapter in cluster.call_api("GET", "/v1/titles/film/chapters")[1]["chapters"]
    ]
    exit_with_result(abs(start_times_s[1] - cue_time_s) < 0.2, "chapters at [0, 4] s", f"{start_times_s} s")
