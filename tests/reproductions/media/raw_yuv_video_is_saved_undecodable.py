"""Uncompressed planar YUV in AVI is saved, but neither its export nor its HLS track decodes.

The QuickTime sample entry cannot state that pixel format.
Expected: the export has the source's 50 frames, or ingest refuses the file or warns.
--control: the pixel format is UYVY, which has a QuickTime sample entry.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster, encode_noise, list_packets

EXPECTED = "the source's 50 frames, a refusal or a warning"
with create_cluster() as cluster:
    pixel_format = "uyvy422" if IS_CONTROL else "yuv420p"
    film = encode_noise(cluster, "film.avi", 2, options=f"-c:v rawvideo -pix_fmt {pixel_format} -c:a pcm_s16le")
    is_saved, output = cluster.attempt_ingest(film)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    cluster.run_cli("export", "film", "-o", cluster.directory / "export.mov", check=True)
    source_digests = {digest for _, digest in list_packets(film, "v:0")}
    intact_count = sum(digest in source_digests for _, digest in list_packets(cluster.directory / "export.mov", "v:0"))
exit_with_result(intact_count == 50, EXPECTED, f"intact_count={intact_count} and no warning")
