"""HLS names each DRM system as players know it, and a file that no player can decrypt is refused."""

import array
import base64
import subprocess
import uuid
from itertools import pairwise
from pathlib import Path

import pytest

from tests.support.hls_conformance import check_presentation, parse_tags
from tests.support.local_cluster import LocalCluster
from tests.support.media_checks import assert_refused, ingest_title
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.mp4_editing import make_box, replace_boxes
from tests.support.programs import REPOSITORY

WIDEVINE = "edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"
PLAYREADY = "9a04f079-9840-4286-ab92-e65be0885f95"
FAIRPLAY = "94ce86fb-07ff-4f43-adb8-93d2fa968ca2"
COMMON = "1077efec-c0b2-4d02-ace3-3c1e52e2fb4b"
KEY_ID = uuid.UUID(bytes=bytes(range(16)))
OTHER_KEY_ID = uuid.UUID(bytes=bytes(range(16, 32)))


def make_system_box(system: str, data: bytes) -> bytes:
    return make_box("pssh", bytes(4) + uuid.UUID(system).bytes + len(data).to_bytes(4) + data)


def make_playready_header(key_id: uuid.UUID) -> bytes:
    return f"<WRMHEADER><KID>{base64.b64encode(key_id.bytes_le).decode()}</KID></WRMHEADER>".encode("utf-16-le")


def list_key_uris(cluster: LocalCluster, directory: Path, scheme: str, boxes: list[bytes]) -> dict[str, str]:
    """Returns the URI of each key format for a title that has `scheme` and the `pssh` boxes `boxes`."""
    path = directory / "film.mp4"
    content = (REPOSITORY / "tests/browser/encrypted.mp4").read_bytes()
    path.write_bytes(content.replace(b"\x11" * 16, KEY_ID.bytes).replace(b"cenc", scheme.encode()))
    replace_boxes(path, "pssh", lambda _: b"".join(boxes))
    replace_boxes(path, "sidx", lambda _: b"")
    client = ingest_title(cluster, path)[0].client
    check_presentation(client)
    tags = parse_tags(client.fetch_body("0/0/playlist.m3u8").decode(), "KEY")
    assert len({tag["KEYFORMAT"] for tag in tags}) == len(tags)
    return {tag["KEYFORMAT"]: tag["URI"] for tag in tags}


@pytest.mark.sanitized
def test_each_system_has_its_key_format(cluster: LocalCluster, tmp_path: Path) -> None:
    widevine_boxes = [make_system_box(WIDEVINE, b"\x12\x10" + key_id.bytes) for key_id in (KEY_ID, OTHER_KEY_ID)]
    boxes = widevine_boxes + [make_system_box(PLAYREADY, make_playready_header(key)) for key in (OTHER_KEY_ID, KEY_ID)]
    playready_header = base64.b64encode(make_playready_header(KEY_ID)).decode()
    expected = {
        f"urn:uuid:{WIDEVINE}": f"data:text/plain;base64,{base64.b64encode(widevine_boxes[0]).decode()}",
        "com.microsoft.playready": f"data:text/plain;charset=UTF-16;base64,{playready_header}",
    }
    assert list_key_uris(cluster, tmp_path, "cenc", boxes) == expected
    for fairplay_box, uri in (
        (b"", f"skd://{KEY_ID.hex}"),
        (make_system_box(FAIRPLAY, b"skd://asset-7"), "skd://asset-7"),
        (make_system_box(FAIRPLAY, b'skd://"\n'), f"skd://{KEY_ID.hex}"),
    ):
        uris = list_key_uris(cluster, tmp_path, "cbcs", [*boxes, fairplay_box])
        assert uris == expected | {"com.apple.streamingkeydelivery": uri}
    assert [*list_key_uris(cluster, tmp_path, "cbcs", [make_system_box(COMMON, b"")])] == [f"urn:uuid:{COMMON}"]


def test_vectors_of_earlier_fragments_are_removed(cluster: LocalCluster, tmp_path: Path) -> None:
    # From FFmpeg 9.0 with `-encryption_scheme cenc-aes-ctr -movflags frag_keyframe+delay_moov+default_base_moof`. The
    # `senc` box of each audio fragment starts with the entries of all earlier ones.
    title, warnings = ingest_title(cluster, Path(__file__).with_name("ffmpeg-9-cenc.mp4"))
    assert (warnings, title.list_attribute("AUDIO", "CHANNELS")) == ("", ["1"])
    check_presentation(title.client)
    # The second segment is the source's third fragment. FFmpeg cannot decrypt the first, which has two `traf` boxes.
    (tmp_path / "audio.mp4").write_bytes(b"".join(map(title.client.fetch_body, ("0/1/init.mp4", "0/1/1.m4s"))))
    command = f"ffmpeg -v error -xerror -decryption_key {'2' * 32} -i {tmp_path}/audio.mp4 -ar 8000 -f s16le -"
    window = array.array("h", subprocess.check_output(command.split()))[800:8800]
    assert sum(left < 0 <= right for left, right in pairwise(window)) == pytest.approx(440, abs=2)


def test_fragments_without_initialization_vectors_are_refused(cluster: LocalCluster, tmp_path: Path) -> None:
    encryption = f"-encryption_scheme cenc-aes-ctr -encryption_key {'1' * 32} -encryption_kid {'2' * 32}"
    for flags in ("", "+empty_moov", "+delay_moov+default_base_moof"):
        path = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} {encryption} -movflags frag_keyframe{flags}", 4)
        assert_refused(cluster, path, "has no initialization vectors")
    assert cluster.run_json("titles") == []
