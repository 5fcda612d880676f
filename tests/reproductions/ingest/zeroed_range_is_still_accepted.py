"""MPEG-PS and ASF files with 16 KiB of zeros are still saved without those frames, and without a message (M22).

Expected: ingest refuses each file, or warns.
--control: no range is zeroed.
"""
from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

ZEROED_SIZE = 16384
# The encoder's options, and the offset of the zeros.
FILES = {"film.mpg": ("-c:v mpeg2video -b:v 600k -c:a mp2", 24 * 16384), "film.asf": ("-c copy", 24 * 16384 + 4096)}
frame_counts = {}
with create_cluster() as cluster:
    encode_noise(cluster, "source.mp4", 12, options="-b:v 600k -threads 1")
    for name, (options, offset) in FILES.items():
        cluster.run_ffmpeg(f"-i source.mp4 {options} {name}")
        if not IS_CONTROL:
            with open(cluster.directory / name, "r+b") as file:
                file.seek(offset)
                file.write(bytes(ZEROED_SIZE))
        is_saved, output = cluster.attempt_ingest(cluster.directory / name, "--title", name)
        check_setup(is_saved or not IS_CONTROL, output)
        if is_saved and "warning" not in output:
            frame_counts[name] = len(HlsTitle(cluster, name).list_video_packets())
exit_with_result(
    set(frame_counts.values()) <= {300},
    "300 frames, a refusal or a warning for each file",
    f"frame_counts={frame_counts} for those saved without a warning",
)
