"""Clusters that were stored by this and earlier versions still open."""

import hashlib
import json
import shutil
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import compile_preload_library
from tests.compatibility.stored_cluster import MIRROR_LEVEL, STORED_HOST, ExpectedState
from tests.support.stored_files import read_node_metric
from tests.support.title_replicas import count_replica_files, list_replicas

ARCHIVE_DIRECTORY = Path(__file__).with_name("stored_clusters")
POSITION_RETENTION_S = 30 * 86400


def set_wall_clock(monkeypatch: pytest.MonkeyPatch, directory: Path, unix_time_s: int) -> None:
    """Applies to the programs that start from now on."""
    offset_flag = f"-DOFFSET_S={unix_time_s - int(time.time())}"
    monkeypatch.setenv("LD_PRELOAD", compile_preload_library("wall_clock_offset.cc", directory, offset_flag))
    assert int(subprocess.check_output(["date", "+%s"])) == pytest.approx(unix_time_s, abs=60)


@pytest.mark.parametrize("catalog_source", ["etcd", "nodes"])
@pytest.mark.parametrize("archive_name", sorted(path.name for path in ARCHIVE_DIRECTORY.iterdir()))
def test_stored_cluster_opens(
    start_cluster: Callable[..., LocalCluster],
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    archive_name: str,
    catalog_source: str,
) -> None:
    directory = tmp_path / "cluster-0"
    directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", ARCHIVE_DIRECTORY / archive_name, "-C", directory], check=True)
    if catalog_source == "nodes":
        shutil.rmtree(directory / "data/etcd-0")
    expected = ExpectedState(**json.loads((directory / "expected.json").read_text()))
    set_wall_clock(monkeypatch, tmp_path, expected.unix_time_s + POSITION_RETENTION_S)
    cluster = start_cluster(link_mbit=1000)

    assert {title["name"]: title["sha256"] for title in cluster.run_json("titles")} == expected.sha256_by_title
    assert STORED_HOST.encode() not in cluster.request("GET", "/v1/titles/mirrored").body
    assert list_replicas(cluster, "mirrored")[0]["mirror_level"] >= MIRROR_LEVEL
    deleted_replica = {"replica_id": expected.deleted_replica_id}
    wait_until(lambda: count_replica_files(cluster, deleted_replica) == 0, "the tombstone has reached every node")
    assert not any(report["repaired_piece_count"] for report in cluster.run_json("verify"))
    for name in ("rebuild_bytes_total", "catch_up_bytes_total"):
        assert not any(read_node_metric(node, name) for node in cluster.get_status()["nodes"])

    def hash_exports() -> dict[str, str]:
        return {name: hashlib.sha256(cluster.export_title(name)).hexdigest() for name in expected.sha256_by_title}

    assert hash_exports() == expected.sha256_by_title
    cluster.kill_node(0, 3)
    assert hash_exports() == expected.sha256_by_title

    if expected.revoked_stream_id:
        assert Backend(cluster).call("POST", expected.revoked_stream_id, "resume").status == 403
    if expected.account:
        positions = cluster.run_json("accounts", "positions", expected.account)
        assert [stream["stream_id"] for stream in positions] == [expected.stream_id]
        assert not positions[0]["is_stale"]
    if expected.revoked_link_id:
        assert cluster.request("POST", "/v1/url-checks", {"link_id": expected.revoked_link_id}).status == 403
        assert cluster.request("POST", "/v1/url-checks", {"link_id": "0123456789abcdef"}).status == 200
    playback = cluster.play("--resume", expected.stream_id)
    playback.assert_ends_without_stall()
    assert playback.unit_indexes[0] in (expected.playing_unit - 1, expected.playing_unit)
    assert playback.unit_indexes[-1] == expected.unit_count - 1
