"""Streaming libraries decrypt the stored tracks of a Shaka Packager ladder, which they fetch from the nodes."""

import base64
import re
import tarfile
import uuid
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import LIBRARIES, open_loader_page
from tests.support.hls_client import ingest_film
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY

# Each ladder lasts 14 s, of which the first 6 s are clear. tests/integration/media/test_encrypted_packages.py has more.
ARCHIVE = REPOSITORY / "tests" / "integration" / "media" / "shaka-packager-3.4.2-ladders.tar.xz"
COMMON_SYSTEM = uuid.UUID("1077efec-c0b2-4d02-ace3-3c1e52e2fb4b")
KEYS = {b"\x11" * 16: bytes(range(16)), b"\x22" * 16: bytes(range(16, 32)), b"\x33" * 16: bytes(range(32, 48))}


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def add_common_system(manifest: Path) -> Path:
    """Adds the packager's `CommonSystem`, without which hls.js and dash.js do not try ClearKey."""
    key_ids = len(KEYS).to_bytes(4, "big") + b"".join(KEYS)
    payload = b"pssh\1\0\0\0" + COMMON_SYSTEM.bytes + key_ids + bytes(4)
    box = (4 + len(payload)).to_bytes(4, "big") + payload
    for path in manifest.parent.glob("*/init.mp4"):
        head, _, movie = path.read_bytes().partition(b"moov")  # It is the last box.
        path.write_bytes(head[:-4] + (8 + len(movie) + len(box)).to_bytes(4, "big") + b"moov" + movie + box)
    text = base64.b64encode(box).decode()
    element = f'<ContentProtection schemeIdUri="{COMMON_SYSTEM.urn}"><cenc:pssh>{text}</cenc:pssh></ContentProtection>'
    manifest.write_text(re.sub(r'default_KID="[^"]+"/>', lambda match: match[0] + element, manifest.read_text()))
    return manifest


@pytest.mark.parametrize("scheme", ["cenc", "cbcs"])
@pytest.mark.parametrize("library", LIBRARIES)
def test_plays_and_seeks_through_the_death_of_a_node(
    cluster: LocalCluster, loader_project: Path, tmp_path: Path, library: str, scheme: str
) -> None:
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path)
    url = ingest_film(cluster, add_common_system(tmp_path / f"{scheme}-ladder" / "manifest.mpd"))
    process_ids = {urlsplit(node["public_url"]).port: node["pid"] for node in cluster.get_status()["nodes"]}
    with open_loader_page(loader_project, EmulatedNetwork(20, round_trip_s=0.01)) as page:
        keys = {encode_base64(key_id): encode_base64(key) for key_id, key in KEYS.items()}
        page.browser.execute_script("clearKeys = arguments[0]", keys)
        page.intercept_unit("[0-9a-f]{16}", 5, lambda port: kill_process(process_ids[port]))
        page.start_playback(library, url)
        page.wait_for_position(0.5)
        page.evaluate_script("seekTo(8.5)")
        page.wait_for_position(11.5)
        page.evaluate_script("seekTo(5)")
        wait_until(lambda: page.get_position_s() < 7, "a frame of the earlier position is presented")
        page.wait_for_position(7.5)
        assert page.evaluate_script("[!!video.mediaKeys, video.error, log.errors]") == [True, None, []]
        assert page.evaluate_script("video.webkitAudioDecodedByteCount") > 0
        assert page.list_requests(r"/5\?.*avoid=")
