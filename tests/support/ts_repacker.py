"""Rewrites an MPEG-TS file from FFmpeg as other muxers would write it, with the same frames."""

import random
from bisect import bisect_left
from itertools import accumulate

VIDEO_PID, AUDIO_PID = 0x100, 0x101
HEADER_WITHOUT_TIMESTAMP = b"\0\0\1\xe0\0\0\x80\0\0"


def get_pid(packet: bytes) -> int:
    return int.from_bytes(packet[1:3]) & 0x1FFF


def write_video_packets(pes: bytes, first_counter: int) -> list[bytes]:
    packets = []
    for counter, offset in enumerate(range(0, len(pes), 184), first_counter):
        chunk = pes[offset : offset + 184]
        padding = bytes([max(183 - len(chunk), 0), 0]).ljust(184, b"\xff")[: 184 - len(chunk)]
        header = [0x47, (0 if offset else 0x40) | VIDEO_PID >> 8, 0, (0x30 if padding else 0x10) | counter % 16]
        packets.append(bytes(header) + padding + chunk)
    return packets


def repack_stream(content: bytes, generator: random.Random, max_pes_size: int) -> bytes:
    """Gives the video PES packets of random sizes, and lets each audio PES packet end just before the next starts.

    As ISO/IEC 13818-1 requires, a PES packet has the timestamps of the first frame that starts in it.
    """
    items: list[bytes | int] = []  # A packet of another PID, or the index of a frame.
    frames: list[bytes] = []
    last_audio_index = None
    for packet in (content[offset : offset + 188] for offset in range(0, len(content), 188)):
        starts_payload = bool(packet[1] & 0x40)
        if get_pid(packet) == VIDEO_PID:
            if starts_payload:
                items.append(len(frames))
                frames.append(b"")
            frames[-1] += packet[5 + packet[4] if packet[3] & 0x20 else 4 :]
            continue
        if get_pid(packet) == AUDIO_PID:
            if starts_payload and last_audio_index is not None:
                items.append(items.pop(last_audio_index))
            last_audio_index = len(items)
        items.append(packet)
    payloads = [frame[9 + frame[8] :] for frame in frames]
    stream, starts = b"".join(payloads), [0, *accumulate(map(len, payloads))]
    output: list[bytes] = []
    offset = packet_count = 0
    for item in items:
        if isinstance(item, bytes):
            output.append(item)
        while isinstance(item, int) and offset < starts[item + 1]:
            end, index = offset + generator.randint(200, max_pes_size), bisect_left(starts, offset)
            has_frame_start = index < len(frames) and starts[index] < end
            header = frames[index][: 9 + frames[index][8]] if has_frame_start else HEADER_WITHOUT_TIMESTAMP
            packets = write_video_packets(header + stream[offset:end], packet_count)
            output += packets
            offset, packet_count = end, packet_count + len(packets)
    return b"".join(output)
