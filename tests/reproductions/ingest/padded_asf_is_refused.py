"""A complete ASF file with packets of 64 KiB is refused as corrupt, because zeros pad them. Version 0.2.0 saves it.

Expected: ingest saves the file.
--control: the packets have FFmpeg's default size.
"""
from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster

with create_cluster() as cluster:
    film = cluster.encode_test_pattern("film.asf", 12, "" if IS_CONTROL else "-packet_size 65536")
    is_saved, output = cluster.attempt_ingest(film)
exit_with_result(is_saved, "the file to be saved", output)
