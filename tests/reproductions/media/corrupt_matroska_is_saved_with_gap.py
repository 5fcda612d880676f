"""A Matroska file with a range of zero bytes, as in an incomplete download, is saved without those frames and without a
message.

libavformat logs an error and skips to the next cluster. Ingest disables that log, and the remuxed title hides the
damage.
Expected: ingest refuses the file or warns.
--control: the file is intact, and all 500 frames are saved.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

EXPECTED = "500 frames, a refusal or a warning"
with create_cluster() as cluster:
    film = encode_noise(cluster, "film.mkv", 20)
    if not IS_CONTROL:
        data = bytearray(film.read_bytes())
        range_size = len(data) // 3
        data[range_size : 2 * range_size] = bytes(range_size)
        film.write_bytes(data)
    is_saved, output = cluster.attempt_ingest(film)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    frame_count = len(HlsTitle(cluster, "film").list_video_packets())
exit_with_result(frame_count == 500, EXPECTED, f"frame_count={frame_count} output={output!r}")
