"""An encrypted WebM file is saved as a clear MP4 that no key can decrypt.

Trigger: VP9 with WebM Encryption (`ContentEncryption`, and a signal byte and a vector before each frame).
Expected: a refusal, as for an encrypted MP4 that would need remuxing; or a warning, or an export that has the key id.
--control: the same frames are written without encryption, and the export must decode.
"""
import struct
import subprocess

from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster, list_packets

KEY_ID, FRAME_COUNT = b"0123456789abcdef", 100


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
        blocks.append(encode_element("a3", header, frame if IS_CONTROL else encrypt_frame(index, frame)))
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
    tracks = encode_element("1654ae6b", encode_element("ae", *fields, video, b"" if IS_CONTROL else encodings))
    info = encode_element(
        "1549a966", encode_element("2ad7b1", 1_000_000), encode_element("4489", struct.pack(">d", 4000))
    )
    segment = encode_element("18538067", info, tracks, encode_element("1f43b675", encode_element("e7", 0), *blocks))
    return encode_element("1a45dfa3", encode_element("4282", b"webm"), encode_element("4287", 4)) + segment


with create_cluster() as cluster:
    path, export_path = cluster.directory / "film.webm", cluster.directory / "export.mp4"
    path.write_bytes(
        convert_to_webm(
            cluster.run_ffmpeg("-f lavfi -i testsrc2=d=4:s=160x90 -c:v libvpx-vp9 -g 50 -deadline realtime -f ivf -")
        )
    )
    is_saved, output = cluster.attempt_ingest(path)
    is_reported, has_key_id, frame_count = not IS_CONTROL and (not is_saved or "warning" in output), False, 0
    if is_saved:
        cluster.run_cli("export", "film", "-o", export_path, check=True)
        has_key_id, frame_count = KEY_ID in export_path.read_bytes(), len(list_packets(export_path, "v:0"))
exit_with_result(
    is_reported or has_key_id or frame_count == FRAME_COUNT,
    "a refusal, a warning or a usable export",
    f"output={output!r} has_key_id={has_key_id} frame_count={frame_count}",
)
