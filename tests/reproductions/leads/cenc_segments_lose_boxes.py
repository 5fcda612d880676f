"""The gateway's segments of a CENC title lack the initialization vectors or the `pssh` boxes of the source.

Trigger: tests/browser/encrypted.mp4 is rewritten to three other layouts: the vectors in a PIFF `uuid` box, the vectors
in `mdat` (both located by `saio` and `saiz`), and a `pssh` box in each `moof`, as key rotation needs.
Expected: "CENC signalling passes through", so the served track has those bytes; or ingest refuses the file or warns.
--control: the file is rewritten with its own layout.
"""
import struct
from pathlib import Path

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster

PIFF_SAMPLE_ENCRYPTION = bytes.fromhex("a2394f525a9b4f14a2446c427c648df4")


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


with create_cluster() as cluster:
    ftyp, moov, _, *boxes = parse_boxes(Path("tests/browser/encrypted.mp4").read_bytes())
    broken_layouts = []
    for layout in ["senc"] if IS_CONTROL else ["piff", "mdat", "pssh"]:
        fragments = [rewrite_fragment(layout, moof[1], mdat[1]) for moof, mdat in zip(boxes[::2], boxes[1::2])]
        path = cluster.directory / f"{layout}.mp4"
        path.write_bytes(encode_box(*ftyp) + encode_box(*moov) + b"".join(fragment for fragment, _ in fragments))
        is_saved, output = cluster.attempt_ingest(path)
        if is_saved and "warning" not in output:
            served_bytes = HlsTitle(cluster, layout).download_track("0/0/playlist.m3u8").read_bytes()
            if not all(required_bytes in served_bytes for _, required_bytes in fragments):
                broken_layouts.append(layout)
exit_with_result(not broken_layouts, "broken_layouts=[]", f"broken_layouts={broken_layouts}")
