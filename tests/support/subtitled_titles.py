"""A short title with the subtitles of a long film."""

from tests.support.media_files import encode_test_pattern
from tests.support.title_transfers import ingest_title

CUE_COUNT, CUE_INTERVAL_MS = 2500, 24
CUE_TEXT = "Я не знаю, куда он ушёл,\nно он вернётся."
SUBTITLED_DURATION_S = CUE_COUNT * CUE_INTERVAL_MS // 1000


def format_time(milliseconds):
    return f"00:{milliseconds // 60000:02}:{milliseconds // 1000 % 60:02},{milliseconds % 1000:03}"


def ingest_subtitled_title(cluster, title, rendition_count, track_count):
    """Each subtitle track has 2,500 cues and 270 kB, as for a long film, but the title lasts only 60 s."""
    films = [
        encode_test_pattern(
            cluster, f"encode{index}.mp4", SUBTITLED_DURATION_S, f"-preset ultrafast -b:v {200 + 100 * index}k"
        )
        for index in range(rendition_count)
    ]
    start_times = range(0, CUE_COUNT * CUE_INTERVAL_MS, CUE_INTERVAL_MS)
    cues = "".join(f"1\n{format_time(ms)} --> {format_time(ms + 20)}\n{CUE_TEXT} {ms}\n\n" for ms in start_times)
    subtitle_files = [cluster.directory / f"subtitles.Track{index}.srt" for index in range(track_count)]
    for index, path in enumerate(subtitle_files):
        path.write_text(cues.replace("Я", f"{index}"))
    ingest_title(cluster, title, *films, *subtitle_files)
    print(f"subtitle_bytes={sum(path.stat().st_size for path in subtitle_files)}")
