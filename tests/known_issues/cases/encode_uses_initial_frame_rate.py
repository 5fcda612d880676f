"""`ingest --encode` encodes a master with a variable frame rate at the rate of its first frames, and prints no
warning.

Promise: docs/encoding.md gives a constant rate of up to 60 frames/s, so motion at 30 frames/s keeps its frames.
Trigger: an MP4 screen recording has 5 frames/s for 30 s, and then 30 frames/s for 10 s.
Expected: the last 10 s have at least 290 of their 300 frames, or ingest warns. --control: the whole master has 30
frames/s.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster
from tests.support.served_media import list_packets


def count_final_frames(frames):
    """Returns the number of distinct decoded frames from 30 s on."""
    return len({digest for time_s, digest in frames if time_s >= 30})


with create_cluster() as cluster:
    frame_step = 1 if IS_CONTROL else 6
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=d=40:s=160x90:r=30 -f lavfi -i sine=d=40 -vf select='gte(t,30)+not(mod(n,{frame_step}))'"
        " -fps_mode vfr -enc_time_base:v 1/90000 -video_track_timescale 90000 -c:v libx264 -g 50 -bf 0 film.mp4"
    )
    source_frame_count = count_final_frames(list_packets(cluster.directory / "film.mp4", "v:0"))
    check_setup(source_frame_count == 300, f"source_frame_count={source_frame_count}")
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film.mp4", "--encode")
    check_setup(is_saved, output)
    frame_count = count_final_frames(HlsTitle(cluster, "film").list_video_packets())
exit_with_result(
    frame_count >= 290 or "warning" in output,
    "at least 290 of the last 300 frames, or a warning",
    f"frame_count={frame_count} {output!r}",
)
