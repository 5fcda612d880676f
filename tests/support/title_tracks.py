"""The tracks of a title, as the command line lists, exports and changes them."""

import hashlib
import subprocess
import sys
from pathlib import Path
from typing import Any

from tests.support import compare_playback
from tests.support.hls_conformance import parse_boxes
from tests.support.local_cluster import LocalCluster


def get_title(cluster: LocalCluster, name: str) -> Any:
    return next(title for title in cluster.run_json("titles") if title["name"] == name)


def list_tracks(cluster: LocalCluster, name: str, kind: str | None = None) -> list[Any]:
    return [track for track in cluster.run_json("tracks", "list", name) if kind in (None, track["kind"])]


def export_to_file(cluster: LocalCluster, name: str, path: Path, *options: object) -> Path:
    cluster.run("export", name, "-o", path, *options)
    return path


def check_export_hashes(cluster: LocalCluster, name: str) -> None:
    """Checks that the catalog has the hash and the length of each rendition's export."""
    for index, rendition in enumerate(get_title(cluster, name)["renditions"]):
        command = cluster.make_command("export", name, "-o", "-", "--rendition", index)
        content = subprocess.run(command, capture_output=True, check=True).stdout
        assert (hashlib.sha256(content).hexdigest(), len(content)) == (rendition["sha256"], rendition["bytes"]), index


def list_fragments(content: bytes) -> list[dict[str, bytes]]:
    """Returns the boxes of each `traf` box that has samples, and checks that no `moof` box has two of those."""
    fragments = []
    for moof in (payload for box_type, payload in parse_boxes(content) if box_type == "moof"):
        children = [dict(parse_boxes(payload)) for box_type, payload in parse_boxes(moof) if box_type == "traf"]
        (fragment,) = (child for child in children if count_samples(child) > 0)
        fragments.append(fragment)
    return fragments


def count_samples(fragment: dict[str, bytes]) -> int:
    return int.from_bytes(fragment["trun"][4:8])


def compare_media(source: Path, played: Path | str) -> str:
    """Returns the verdict of compare_playback, which starts with PASS if the two present the same media."""
    command = [sys.executable, compare_playback.__file__, str(source), str(played)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout


def assert_same_media(source: Path, played: Path | str) -> None:
    verdict = compare_media(source, played)
    assert verdict.startswith("PASS"), f"{source.name}: {verdict}"
