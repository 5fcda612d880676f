"""MPEG-TS with HLS SAMPLE-AES encryption (as for FairPlay) must be refused, like other encrypted or scrambled files.

The program map has the stream types 0xdb and 0xcf, and pseudorandom bytes replace every tenth block of each slice and
the blocks of each AAC frame. Expected: a refusal or a warning. --control: the clear file is saved and decodes.
"""
import random
import re
import subprocess

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

PMT_PID, VIDEO_PID, AUDIO_PID = 0x1000, 0x100, 0x101
ENCRYPTED_STREAM_TYPES = {0x1B: 0xDB, 0x0F: 0xCF}


def compute_crc(content):
    value = 0xFFFFFFFF
    for byte in content:
        value ^= byte << 24
        for _ in range(8):
            value = value << 1 ^ 0x104C11DB7 if value & 0x80000000 else value << 1
    return value


def encrypt_samples(content):
    offsets_by_pid, generator = {VIDEO_PID: [], AUDIO_PID: []}, random.Random(1)
    for offset in range(0, len(content), 188):
        pid = (content[offset + 1] & 31) << 8 | content[offset + 2]
        start = offset + 4 + (1 + content[offset + 4] if content[offset + 3] & 0x20 else 0)
        if pid == PMT_PID:
            entry, end = start + 13, start + content[start + 3]
            while entry < end:
                content[entry] = ENCRYPTED_STREAM_TYPES[content[entry]]
                entry += 5 + content[entry + 4]
            content[end : end + 4] = compute_crc(content[start + 1 : end]).to_bytes(4, "big")
        elif pid in offsets_by_pid:
            pes_header_length = 9 + content[start + 8] if content[offset + 1] & 0x40 else 0
            offsets_by_pid[pid] += range(start + pes_header_length, offset + 188)
    video, audio = (bytes(content[offset] for offset in offsets) for offsets in offsets_by_pid.values())
    blocks, starts = [], [match.end() for match in re.finditer(b"\0\0\1", video)]
    for start, end in zip(starts, [*starts[1:], len(video)]):
        if video[start] & 31 in (1, 5):
            blocks += [(VIDEO_PID, block) for block in range(start + 32, end - 20, 160)]
    start = 0
    while start < len(audio):
        end = start + (int.from_bytes(audio[start + 3 : start + 6], "big") >> 5 & 0x1FFF)
        blocks += [(AUDIO_PID, block) for block in range(start + 7 + 16, end - 15, 16)]
        start = end
    for pid, block in blocks:
        for offset in offsets_by_pid[pid][block : block + 16]:
            content[offset] = generator.randrange(4, 256)
    return content


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    film = cluster.encode_test_pattern("film.ts", 10, "-preset veryfast")
    if not IS_CONTROL:
        film.write_bytes(encrypt_samples(bytearray(film.read_bytes())))
    is_saved, output = cluster.attempt_ingest(film)
    error_count = 0
    if is_saved:
        url = cluster.run_cli("url", "film", check=True).stdout.strip()
        command = ["ffmpeg", "-v", "error", "-nostdin", "-i", url, "-f", "null", "-"]
        error_count = len(subprocess.run(command, capture_output=True, timeout=40).stderr.splitlines())
is_fixed = is_saved and error_count == 0 if IS_CONTROL else not is_saved or "encrypted" in output
exit_with_result(is_fixed, "a refusal, a warning or a title that decodes", f"{output!r}, HLS error_count={error_count}")
