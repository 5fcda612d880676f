"""MPEG-TS with scrambled packets is saved without a warning, and HLS and DASH lack those frames.

Trigger: a broadcast recording whose descrambler failed for half of the film: those packets have
`transport_scrambling_control` set and a payload of ciphertext.
Expected: a refusal or a warning, or all 500 frames.
--control: no packet is scrambled.
"""
import random
import re

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    path, generator = encode_noise(cluster, "film.ts", 20), random.Random(1)
    data = bytearray(path.read_bytes())
    packet_count = len(data) // 188
    for offset in [] if IS_CONTROL else range(packet_count // 4 * 188, packet_count * 3 // 4 * 188, 188):
        if int.from_bytes(data[offset + 1 : offset + 3]) & 0x1FFF == 0x100:
            data[offset + 3] |= 0x80
            header_size = 5 + data[offset + 4] if data[offset + 3] & 0x20 else 4
            data[offset + header_size : offset + 188] = generator.randbytes(188 - header_size)
    path.write_bytes(data)
    is_saved, output = cluster.attempt_ingest(path)
    frame_count = len(HlsTitle(cluster, "film").list_video_packets()) if is_saved else 0
exit_with_result(
    not is_saved or bool(re.search("scrambl|encrypt|left out", output)) or frame_count == 500,
    "a refusal, a warning about the packets, or frame_count=500",
    f"output={output!r} frame_count={frame_count}",
)
