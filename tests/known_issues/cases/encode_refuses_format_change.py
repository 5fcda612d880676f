"""`ingest --encode` refuses a recording whose channel count or picture size changes, with "Non-monotonous DTS".

Promise: docs/encoding.md refuses only a master that is truncated, has a damaged frame or changes during the encode.
Trigger: at 6 of 12 s, AC-3 changes from stereo to 5.1; in a second file, H.264 changes from 320x180 to 640x360.
Expected: both titles are saved, and their video and audio last 12 s. --control: both halves of each file have the
same format.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster

VIDEO_OPTIONS = "-c:v libx264 -preset veryfast -g 50 -bf 0 -pix_fmt yuv420p"


def concatenate_parts(cluster, file_name, part_arguments):
    """Writes the elementary stream `file_name` from one FFmpeg run for each item of `part_arguments`."""
    parts = [cluster.run_ffmpeg(f"{arguments} -") for arguments in part_arguments]
    (cluster.directory / file_name).write_bytes(b"".join(parts))


def get_end_times(cluster, title):
    """Returns the times in seconds of the last served video and audio packets, rounded to integers."""
    served_title = HlsTitle(cluster, title)
    return [round(packets[-1][0]) for packets in (served_title.list_video_packets(), served_title.list_audio_packets())]


channel_counts = (2, 2) if IS_CONTROL else (2, 6)
sizes = ("320x180", "320x180") if IS_CONTROL else ("320x180", "640x360")
results = {}
with create_cluster() as cluster:
    audio_parts = [f"-f lavfi -i sine=d=6:r=48000 -ac {channel_count} -f ac3" for channel_count in channel_counts]
    concatenate_parts(cluster, "audio.ac3", audio_parts)
    cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=12:s=320x180 -i audio.ac3 {VIDEO_OPTIONS} -c:a copy channels.ts")
    video_parts = [f"-f lavfi -i testsrc2=d=6:s={size} {VIDEO_OPTIONS} -f h264" for size in sizes]
    concatenate_parts(cluster, "video.h264", video_parts)
    cluster.run_ffmpeg("-r 25 -i video.h264 -f lavfi -i sine=d=12 -c:v copy -c:a aac size.mp4")
    for path in (cluster.directory / "channels.ts", cluster.directory / "size.mp4"):
        is_saved, output = cluster.attempt_ingest(path, "--encode")
        results[path.name] = get_end_times(cluster, path.stem) if is_saved else output
exit_with_result(
    all(result == [12, 12] for result in results.values()), "end times of [12, 12] s for each file", results
)
