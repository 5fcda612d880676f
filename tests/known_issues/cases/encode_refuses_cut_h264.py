"""`ingest --encode` refuses H.264 that was cut from a longer stream, although all decodable frames are intact.

Promise: docs/encoding.md refuses only a master that is truncated, has a damaged frame or changes during the encode.
Trigger: an MPEG-TS recording starts inside a GOP; an MP4 file was cut with stream copy at a keyframe of an open
GOP.
Expected: both titles are saved, as they are without --encode, and each has at least 200 frames. --control: neither
file is cut.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster

TS_PACKET_SIZE = 188

results = {}
with create_cluster() as cluster:
    recording_path = cluster.encode_test_pattern("recording.ts", 12)
    if not IS_CONTROL:
        recording_path.write_bytes(recording_path.read_bytes()[150 * TS_PACKET_SIZE :])
    gop_options = "open-gop=1:keyint=48:scenecut=0:b-adapt=0:bframes=3"
    cluster.encode_test_pattern("whole.mp4", 14, f"-c:v libx264 -x264-params {gop_options}")
    cluster.run_ffmpeg(f"-ss {0 if IS_CONTROL else 3.84} -i whole.mp4 -c copy clip.mp4")
    for path in (recording_path, cluster.directory / "clip.mp4"):
        check_setup(*cluster.attempt_ingest(path, "--title", f"remuxed-{path.stem}"))
        is_saved, output = cluster.attempt_ingest(path, "--encode")
        results[path.name] = len(HlsTitle(cluster, path.stem).list_video_packets()) if is_saved else output[:220]
exit_with_result(
    all(isinstance(result, int) and result >= 200 for result in results.values()),
    "at least 200 frames for each file",
    results,
)
