"""Adds boxes that FFmpeg does not write to the header of an MP4 file."""

from collections.abc import Callable
from pathlib import Path

from tests.support.hls_conformance import parse_boxes

# Fragments that stay valid if the header grows. An unfragmented file from FFmpeg does too, as its header is last.
RELOCATABLE_FRAGMENTS = "-movflags frag_keyframe+delay_moov+default_base_moof+skip_trailer"
# The boxes that have children, and the size of the fields before those.
FIELD_SIZES = dict.fromkeys(("moov", "trak", "mdia", "minf", "stbl"), 0) | {"stsd": 8, "ec-3": 28, "mp4a": 28}
FIELD_SIZES |= dict.fromkeys(("avc1", "hvc1", "hev1", "av01"), 78)


def make_box(box_type: str, payload: bytes) -> bytes:
    return (8 + len(payload)).to_bytes(4) + box_type.encode("latin-1") + payload


def replace_boxes(path: Path, box_type: str, replace: Callable[[bytes], bytes]) -> None:
    """Replaces each box of `box_type` with the boxes that `replace` returns for its payload."""

    def rewrite_boxes(content: bytes) -> bytes:
        output = b""
        for child_type, payload in parse_boxes(content):
            if child_type == box_type:
                output += replace(payload)
            elif (size := FIELD_SIZES.get(child_type)) is not None:
                output += make_box(child_type, payload[:size] + rewrite_boxes(payload[size:]))
            else:
                output += make_box(child_type, payload)
        return output

    path.write_bytes(rewrite_boxes(path.read_bytes()))


def append_to_boxes(path: Path, box_type: str, *suffixes: bytes) -> None:
    """Appends one of `suffixes` to each box of `box_type`, in order."""
    remaining = iter(suffixes)
    replace_boxes(path, box_type, lambda payload: make_box(box_type, payload + next(remaining)))
