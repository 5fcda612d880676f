"""An HLS package with a truncated MPEG-TS segment is still saved with a hole, and without a message (L23).

"restarted-counters": FFmpeg's segment muxer wrote the package, and half of a middle segment is missing.
"first-segment": FFmpeg's HLS muxer wrote it, and the first segment has only its tables.
Expected: ingest refuses each package, or warns.
--control: no segment is truncated.
"""
import os

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise

VIDEO_START = b"\x47\x41\x00"  # The header of a packet that starts a PES packet of PID 0x100.
# The muxer's options, the segment to truncate, and the number of video frames that it keeps.
PACKAGES = {
    "restarted-counters": ("-f segment -segment_time 2 -segment_list {0}/index.m3u8 {0}/index%d.ts", "index2.ts", 25),
    "first-segment": (HLS_OPTIONS + " {0}/index.m3u8", "index0.ts", 0),
}
frame_counts = {}
with create_cluster() as cluster:
    encode_noise(cluster, "source.mp4", 12, options="-b:v 600k -threads 1")
    for title, (options, segment_name, kept_frame_count) in PACKAGES.items():
        (cluster.directory / title).mkdir()
        cluster.run_ffmpeg(f"-i source.mp4 -c copy {options.format(title)}")
        segment = cluster.directory / title / segment_name
        data = segment.read_bytes()
        frame_offsets = [offset for offset in range(0, len(data), 188) if data.startswith(VIDEO_START, offset)]
        if not IS_CONTROL:
            os.truncate(segment, frame_offsets[kept_frame_count])
        is_saved, output = cluster.attempt_ingest(segment.with_name("index.m3u8"))
        check_setup(is_saved or not IS_CONTROL, output)
        if is_saved and "warning" not in output:
            frame_counts[title] = len(HlsTitle(cluster, title).list_video_packets())
exit_with_result(
    set(frame_counts.values()) <= {300},
    "300 frames, a refusal or a warning for each package",
    f"frame_counts={frame_counts} for those saved without a warning",
)
