"""A package with a segment file of 0 bytes is saved without that segment's frames, and without a message.

A failed download or a full disk leaves such a file. The script tests HLS with MPEG-TS, HLS with MP4, and DASH.
Expected: ingest refuses each package, as it does if the file is missing, or warns.
--control: no segment is empty.
"""
import os

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HLS_OPTIONS, HlsTitle, create_cluster, encode_noise

PACKAGES = {
    "hls-ts": ("index.m3u8", HLS_OPTIONS, "index2.ts"),
    "hls-mp4": ("index.m3u8", f"{HLS_OPTIONS} -hls_segment_type fmp4", "index2.m4s"),
    "dash": ("index.mpd", "-f dash -seg_duration 2", "chunk-stream0-00003.m4s"),
}
frame_counts = {}
with create_cluster() as cluster:
    for title, (manifest_name, options, segment_name) in PACKAGES.items():
        manifest = encode_noise(cluster, f"{title}/{manifest_name}", 12, options=options)
        if not IS_CONTROL:
            os.truncate(manifest.with_name(segment_name), 0)
        is_saved, output = cluster.attempt_ingest(manifest)
        check_setup(is_saved or not IS_CONTROL, output)
        if is_saved and "warning" not in output:
            frame_counts[title] = len(HlsTitle(cluster, title).list_video_packets())
exit_with_result(
    set(frame_counts.values()) <= {300},
    "300 frames, a refusal or a warning for each package",
    f"frame_counts={frame_counts} for those saved without a warning",
)
