"""Encrypted sources keep their signalling, or are reported."""

import random
import re
import struct
import subprocess
from pathlib import Path

from tests.support.media_files import encode_noise, encode_test_pattern, run_ffmpeg
from tests.support.served_media import HlsTitle, list_packets
from tests.support.title_transfers import attempt_ingest

PIFF_SAMPLE_ENCRYPTION = bytes.fromhex("a2394f525a9b4f14a2446c427c648df4")
KEY_ID, FRAME_COUNT = b"0123456789abcdef", 100
PMT_PID, VIDEO_PID, AUDIO_PID = 0x1000, 0x100, 0x101
ENCRYPTED_STREAM_TYPES = {0x1B: 0xDB, 0x0F: 0xCF}


def parse_boxes(data):
    while data:
        size, box_type = struct.unpack_from(">I4s", data)
        yield box_type.decode(), data[8:size]
        data = data[size:]


def encode_box(box_type, payload):
    return struct.pack(">I4s", 8 + len(payload), box_type.encode()) + payload


def rewrite_fragment(layout, moof, mdat):
    """Returns the fragment in `layout`, and the bytes that a player needs from it."""
    children = dict(parse_boxes(moof))
    traf = dict(parse_boxes(children["traf"]))
    vectors = traf["senc"][8:]
    pssh = (
        encode_box("pssh", bytes(4) + bytes(range(16)) + struct.pack(">I", 8) + children["mfhd"])
        if layout == "pssh"
        else b""
    )
    last_box = {"piff": encode_box("uuid", PIFF_SAMPLE_ENCRYPTION + traf["senc"]), "mdat": b""}.get(layout)
    last_box = encode_box("senc", traf["senc"]) if last_box is None else last_box
    prefix, header = vectors if layout == "mdat" else b"", bytes(len(moof))
    for _ in range(2):  # The second pass knows the header's size.
        traf["trun"] = traf["trun"][:8] + struct.pack(">I", len(header) + 8 + len(prefix)) + traf["trun"][12:]
        traf["saio"] = traf["saio"][:8] + struct.pack(">I", len(header) + (8 if prefix else -len(vectors)))
        boxes = b"".join(encode_box(name, payload) for name, payload in traf.items() if name != "senc")
        header = encode_box("moof", encode_box("mfhd", children["mfhd"]) + pssh + encode_box("traf", boxes + last_box))
    return header + encode_box("mdat", prefix + mdat), pssh or vectors


def test_encrypted_sources_keep_cenc_boxes(start_cluster):
    """Trigger: tests/browser/encrypted.mp4 is rewritten to three other layouts: the vectors in a PIFF `uuid` box, the
    vectors in `mdat` (both located by `saio` and `saiz`), and a `pssh` box in each `moof`, as key rotation needs.
    Expected: "CENC signalling passes through", so the served track has those bytes; or ingest refuses the file or
    warns.
    """
    cluster = start_cluster(group_size=3, spares=0)
    ftyp, moov, _, *boxes = parse_boxes(Path("tests/browser/encrypted.mp4").read_bytes())
    broken_layouts = []
    for layout in ["piff", "mdat", "pssh"]:
        fragments = [rewrite_fragment(layout, moof[1], mdat[1]) for moof, mdat in zip(boxes[::2], boxes[1::2])]
        path = cluster.directory / f"{layout}.mp4"
        path.write_bytes(encode_box(*ftyp) + encode_box(*moov) + b"".join(fragment for fragment, _ in fragments))
        is_saved, output = attempt_ingest(cluster, path)
        if is_saved and "warning" not in output:
            served_bytes = HlsTitle(cluster, layout).download_track("0/0/playlist.m3u8").read_bytes()
            if not all(required_bytes in served_bytes for _, required_bytes in fragments):
                broken_layouts.append(layout)
    assert not broken_layouts, f"broken_layouts={broken_layouts}"


def encode_element(element_id, *values):
    payload = b"".join(value.to_bytes(4) if isinstance(value, int) else value for value in values)
    return bytes.fromhex(element_id) + (len(payload) | 1 << 28).to_bytes(4) + payload


def encrypt_frame(index, frame):
    vector = (index + 1).to_bytes(8)
    command = ["openssl", "enc", "-aes-128-ctr", "-K", "22" * 16, "-iv", vector.hex() + "00" * 8]
    return b"\x01" + vector + subprocess.run(command, input=frame, capture_output=True, check=True).stdout


def convert_to_webm(ivf):
    blocks, offset = [], 32
    for index in range(FRAME_COUNT):
        [size] = struct.unpack_from("<I", ivf, offset)
        frame, offset = ivf[offset + 12 : offset + 12 + size], offset + 12 + size
        header = struct.pack(">BhB", 0x81, index * 40, 0 if index % 50 else 0x80)
        blocks.append(encode_element("a3", header, encrypt_frame(index, frame)))
    cipher_mode = encode_element("47e7", encode_element("47e8", 1))
    encryption = encode_element("5035", encode_element("47e1", 5), encode_element("47e2", KEY_ID), cipher_mode)
    encodings = encode_element(
        "6d80", encode_element("6240", encode_element("5032", 1), encode_element("5033", 1), encryption)
    )
    video = encode_element("e0", encode_element("b0", 160), encode_element("ba", 90))
    fields = [
        encode_element(*field)
        for field in (("d7", 1), ("73c5", 1), ("83", 1), ("86", b"V_VP9"), ("23e383", 40_000_000))
    ]
    tracks = encode_element("1654ae6b", encode_element("ae", *fields, video, encodings))
    info = encode_element(
        "1549a966", encode_element("2ad7b1", 1_000_000), encode_element("4489", struct.pack(">d", 4000))
    )
    segment = encode_element("18538067", info, tracks, encode_element("1f43b675", encode_element("e7", 0), *blocks))
    return encode_element("1a45dfa3", encode_element("4282", b"webm"), encode_element("4287", 4)) + segment


def test_encrypted_sources_in_webm_are_not_saved_as_clear(start_cluster):
    """Trigger: VP9 with WebM Encryption (`ContentEncryption`, and a signal byte and a vector before each frame).
    Expected: a refusal, as for an encrypted MP4 that would need remuxing; or a warning, or an export that has the
    key id.
    """
    cluster = start_cluster(group_size=3, spares=0)
    path, export_path = cluster.directory / "film.webm", cluster.directory / "export.mp4"
    path.write_bytes(
        convert_to_webm(
            run_ffmpeg(cluster, "-f lavfi -i testsrc2=d=4:s=160x90 -c:v libvpx-vp9 -g 50 -deadline realtime -f ivf -")
        )
    )
    is_saved, output = attempt_ingest(cluster, path)
    is_reported, has_key_id, frame_count = (not is_saved or "warning" in output), False, 0
    if is_saved:
        cluster.run("export", "film", "-o", export_path)
        has_key_id, frame_count = KEY_ID in export_path.read_bytes(), len(list_packets(export_path, "v:0"))
    assert (
        is_reported or has_key_id or frame_count == FRAME_COUNT
    ), f"output={output!r} has_key_id={has_key_id} frame_count={frame_count}"


def test_encrypted_sources_in_scrambled_ts_are_reported(start_cluster):
    """Trigger: a broadcast recording whose descrambler failed for half of the film: those packets have
    `transport_scrambling_control` set and a payload of ciphertext.
    Expected: a refusal or a warning, or all 500 frames.
    """
    cluster = start_cluster(group_size=3, spares=0)
    path, generator = encode_noise(cluster, "film.ts", 20), random.Random(1)
    data = bytearray(path.read_bytes())
    packet_count = len(data) // 188
    for offset in range(packet_count // 4 * 188, packet_count * 3 // 4 * 188, 188):
        if int.from_bytes(data[offset + 1 : offset + 3]) & 0x1FFF == 0x100:
            data[offset + 3] |= 0x80
            header_size = 5 + data[offset + 4] if data[offset + 3] & 0x20 else 4
            data[offset + header_size : offset + 188] = generator.randbytes(188 - header_size)
    path.write_bytes(data)
    is_saved, output = attempt_ingest(cluster, path)
    frame_count = len(HlsTitle(cluster, "film").list_video_packets()) if is_saved else 0
    assert (
        not is_saved or bool(re.search("scrambl|encrypt|left out", output)) or frame_count == 500
    ), f"output={output!r} frame_count={frame_count}"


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


def test_encrypted_sources_with_sample_aes_are_reported(start_cluster):
    """MPEG-TS with HLS SAMPLE-AES encryption (as for FairPlay) must be refused, like other encrypted or scrambled
    files. The program map has the stream types 0xdb and 0xcf, and pseudorandom bytes replace every tenth block of
    each slice and the blocks of each AAC frame.
    Expected: a refusal or a warning.
    """
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_test_pattern(cluster, "film.ts", 10, "-preset veryfast")
    film.write_bytes(encrypt_samples(bytearray(film.read_bytes())))
    is_saved, output = attempt_ingest(cluster, film)
    error_count = 0
    if is_saved:
        url = cluster.run("url", "film").stdout.strip()
        command = ["ffmpeg", "-v", "error", "-nostdin", "-i", url, "-f", "null", "-"]
        error_count = len(subprocess.run(command, capture_output=True, timeout=40).stderr.splitlines())
    is_fixed = not is_saved or "encrypted" in output
    assert is_fixed, f"{output!r}, HLS error_count={error_count}"


def test_encrypted_sources_exclude_data_streams(start_cluster):
    """A clear MPEG-TS recording also has a data stream of type 0xC2 (ATSC A/90 synchronous data, in PES packets).
    Expected: ingest saves the film.
    """
    pmt_pid, data_pid, stream_type = 0x1000, 0x200, 0xC2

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
            if int.from_bytes(packet[1:3], "big") & 0x1FFF == pmt_pid:
                section = bytearray(packet[5 : 4 + packet[7]]) + struct.pack(
                    ">BHH", stream_type, 0xE000 | data_pid, 0xF000
                )
                section[2] += 5
                packet = (packet[:5] + section + struct.pack(">I", compute_crc(section))).ljust(188, b"\xff")
                packet += struct.pack(">BHB", 0x47, 0x4000 | data_pid, 0x10 | counter % 16)
                packet += b"\0\0\1\xbd\0\xb2\x80\0\0".ljust(184, b"\x55")
                counter += 1
            output += packet
        return output

    cluster = start_cluster(group_size=3, spares=0)
    path = encode_test_pattern(cluster, "film.ts", 8)
    path.write_bytes(add_data_stream(path.read_bytes()))
    is_saved, output = attempt_ingest(cluster, path)
    assert is_saved, output
