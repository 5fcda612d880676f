"""A library's backup that an earlier version has written still restores."""

import hashlib
import json
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_backup import KEYED_REQUEST, REVOCATION_COUNT, SEGMENT, read_contents
from tests.compatibility.test_stored_clusters import set_wall_clock
from tests.support.backend import Backend
from tests.support.fixture_types import StartCluster
from tests.support.http_requests import send_request
from tests.support.rebuilt_cluster import open_url


def test_backup_of_0_4_0_restores(start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (directory := tmp_path / "cluster-0").mkdir()
    archive_path = Path(__file__).with_name("stored_backup_0.4.0.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive_path, "-C", directory], check=True)
    expected = json.loads((directory / "expected.json").read_text())
    set_wall_clock(monkeypatch, tmp_path, expected["unix_time_s"] + 120)
    cluster = start_cluster(group_size=4, spares=0)

    report = cluster.run_json("restore", directory / "backup")
    assert (report["revocation_count"], report["position_count"]) == (REVOCATION_COUNT, 2)
    assert read_contents(cluster) == expected["contents"] and len(expected["contents"]["track_ids"]) == 84
    assert open_url(cluster, expected["revoked_link"]) == 403
    assert Backend(cluster).admit(**KEYED_REQUEST).json["stream_id"] == expected["keyed_stream_id"]
    status, segment = send_request(cluster.gateway_address, "GET", expected["playback_path"] + SEGMENT, timeout_s=30)
    assert status == 200 and hashlib.sha256(segment).hexdigest() == expected["segment_sha256"]

    report = cluster.run_json("backup", directory / "backup", "--keep", 1)
    assert (report["copied_title_count"], report["revocation_count"]) == (0, REVOCATION_COUNT)
