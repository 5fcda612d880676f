"""A clear MPEG-TS recording also has a data stream of type 0xC2 (ATSC A/90 synchronous data, in PES packets).

Expected: ingest saves the film. --control: the data stream has type 0xC3.
"""
import struct

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

PMT_PID, DATA_PID, STREAM_TYPE = 0x1000, 0x200, 0xC3 if IS_CONTROL else 0xC2


def compute_crc(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte << 24
        for _ in range(8):
            crc = (crc << 1 ^ (0x04C11DB7 if crc >> 31 else 0)) & 0xFFFFFFFF
    return crc


def add_data_stream(data):
    output, counter = bytearray(), 0
    for offset in range(0, len(data), 188):
        packet = data[offset : offset + 188]
        if int.from_bytes(packet[1:3], "big") & 0x1FFF == PMT_PID:
            section = bytearray(packet[5 : 4 + packet[7]]) + struct.pack(">BHH", STREAM_TYPE, 0xE000 | DATA_PID, 0xF000)
            section[2] += 5
            packet = (packet[:5] + section + struct.pack(">I", compute_crc(section))).ljust(188, b"\xff")
            packet += struct.pack(">BHB", 0x47, 0x4000 | DATA_PID, 0x10 | counter % 16)
            packet += b"\0\0\1\xbd\0\xb2\x80\0\0".ljust(184, b"\x55")
            counter += 1
        output += packet
    return output


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    path = cluster.encode_test_pattern("film.ts", 8)
    path.write_bytes(add_data_stream(path.read_bytes()))
    is_saved, output = cluster.attempt_ingest(path)
exit_with_result(is_saved, "a saved title", output)
