"""One MPEG-TS packet with a reception error makes ingest refuse a clear recording as "encrypted or scrambled".

The packet has transport_error_indicator set, so its header is unreliable, and one of its scrambling bits is flipped.
Version 0.2.0 saves the file, and this version saves one whose damaged packet has any other bit flipped.
Expected: ingest saves the file, or names the damage as the cause.
--control: the packet has transport_error_indicator and a flipped priority bit.
"""
from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster, encode_noise

VIDEO_CONTINUATION = b"\x47\x01\x00"  # The header of a packet that continues a PES packet of PID 0x100.
with create_cluster() as cluster:
    film = encode_noise(cluster, "film.ts", 10)
    data = bytearray(film.read_bytes())
    offset = [offset for offset in range(0, len(data), 188) if data.startswith(VIDEO_CONTINUATION, offset)][300]
    data[offset + 1] |= 0xA0 if IS_CONTROL else 0x80
    data[offset + 3] |= 0 if IS_CONTROL else 0x80
    film.write_bytes(data)
    is_saved, output = cluster.attempt_ingest(film)
exit_with_result(is_saved or "encrypted" not in output, "a saved title, or an error that names the damage", output)
