"""An HLS package with a truncated MPEG-TS segment is saved with a hole, although the same segment alone is refused.

Trigger: the second of five segments ends after a tenth of its packets, as after an interrupted copy.
Expected: a refusal ("Truncated or corrupt MPEG-TS") or a warning, or all 250 frames.
--control: the segment is complete.
"""
import os

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    manifest_path = encode_noise(cluster, "film/index.m3u8", 10, options=HLS_OPTIONS)
    segment_path = manifest_path.with_name("index1.ts")
    if not IS_CONTROL:
        os.truncate(segment_path, segment_path.stat().st_size // 1880 * 188)
    cluster.attempt_ingest(segment_path, "--title", "segment")
    is_saved, output = cluster.attempt_ingest(manifest_path)
    frame_count = len(HlsTitle(cluster, "film").list_video_packets()) if is_saved else 0
exit_with_result(
    not is_saved or "warning" in output or frame_count == 250,
    "a refusal, a warning or frame_count=250",
    f"output={output!r} frame_count={frame_count}",
)
