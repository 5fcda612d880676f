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
from tests.support.api_calls import list_group_nodes
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import compile_preload_library
from tests.compatibility.stored_accounts import POSITION_S, ExpectedAccounts
from tests.compatibility.stored_cluster import MIRROR_LEVEL, STORED_HOST, ExpectedState
from tests.compatibility.stored_tracks import TITLE, ExpectedTracks, read_contents
from tests.support.stored_files import read_node_metric
from tests.support.title_replicas import count_replica_files, list_replicas
from tests.support.title_tracks import assert_same_media, check_export_hashes, export_to_file

ARCHIVE_DIRECTORY = Path(__file__).with_name("stored_clusters")
ARCHIVE_NAMES = sorted(path.name for path in ARCHIVE_DIRECTORY.iterdir())
POSITION_RETENTION_S = 30 * 86400


def set_wall_clock(monkeypatch: pytest.MonkeyPatch, directory: Path, unix_time_s: int) -> None:
    """Applies to the programs that start from now on."""
    offset_flag = f"-DOFFSET_S={unix_time_s - int(time.time())}"
    monkeypatch.setenv("LD_PRELOAD", compile_preload_library("wall_clock_offset.cc", directory, offset_flag))
    assert int(subprocess.check_output(["date", "+%s"])) == pytest.approx(unix_time_s, abs=60)


def extract_cluster(archive_name: str, directory: Path) -> ExpectedState:
    directory.mkdir()
    subprocess.run(["tar", "--extract", "--file", ARCHIVE_DIRECTORY / archive_name, "-C", directory], check=True)
    return ExpectedState(**json.loads((directory / "expected.json").read_text()))


def check_resume(cluster: LocalCluster, expected: ExpectedState) -> None:
    playback = cluster.play("--resume", expected.stream_id)
    playback.assert_ends_without_stall()
    assert playback.unit_indexes[0] in (expected.playing_unit - 1, expected.playing_unit)
    assert playback.unit_indexes[-1] == expected.unit_count - 1


@pytest.mark.parametrize("catalog_source", ["etcd", "nodes"])
@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_stored_cluster_opens(
    start_cluster: Callable[..., LocalCluster],
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    archive_name: str,
    catalog_source: str,
) -> None:
    expected = extract_cluster(archive_name, tmp_path / "cluster-0")
    if catalog_source == "nodes":
        shutil.rmtree(tmp_path / "cluster-0/data/etcd-0")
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
    check_resume(cluster, expected)


@pytest.mark.parametrize("archive_name", ARCHIVE_NAMES)
def test_conversion_keeps_media_and_positions(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, archive_name: str
) -> None:
    expected = extract_cluster(archive_name, tmp_path / "cluster-0")
    set_wall_clock(monkeypatch, tmp_path, expected.unix_time_s + 86400)
    cluster = start_cluster(link_mbit=1000)
    sources = {name: export_to_file(cluster, name, tmp_path / f"{name}.source") for name in expected.sha256_by_title}

    def list_positions() -> list[object]:
        positions = cluster.run_json("accounts", "positions", expected.account) if expected.account else []
        return [(entry["title"], entry["position_s"]) for entry in positions]

    positions = list_positions()
    converted = cluster.run_json("titles", "convert", "--all")
    assert {title["name"]: title["source_sha256"] for title in converted} == expected.sha256_by_title
    for name, source in sources.items():
        check_export_hashes(cluster, name)
        assert_same_media(source, export_to_file(cluster, name, tmp_path / "export.mp4"))
        wait_until(
            lambda: all(replica["track"] is not None for replica in list_replicas(cluster, name)), "only tracks remain"
        )
    assert list_positions() == positions
    check_resume(cluster, expected)


def test_stored_accounts_move_to_their_shards(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    directory = tmp_path / "cluster-0"
    directory.mkdir()
    archive_path = Path(__file__).with_name("stored_accounts_0.3.0.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive_path, "-C", directory], check=True)
    expected = ExpectedAccounts(**json.loads((directory / "expected.json").read_text()))
    set_wall_clock(monkeypatch, tmp_path, expected.unix_time_s + 86400)
    cluster = start_cluster(link_mbit=1000)
    backend = Backend(cluster)

    def check_accounts() -> None:
        for account in ("customer-1", "customer-2"):
            streams = cluster.run_json("accounts", "positions", account)
            stream_ids = {
                key for key, request in expected.requests_by_stream_id.items() if request["account"] == account
            }
            assert {stream["stream_id"] for stream in streams} == stream_ids
            assert all(stream["position_s"] == POSITION_S and not stream["is_stale"] for stream in streams)
        for stream_id in expected.requests_by_stream_id:
            assert backend.call("GET", stream_id).json["position_s"] == POSITION_S
        for stream_id in expected.revoked_stream_ids:
            assert backend.call("POST", stream_id, "resume").status == 403
        assert [cluster.request("POST", "/v1/url-checks", link).status for link in expected.revoked_links] == [403, 403]

    check_accounts()
    assert cluster.request("POST", "/v1/url-checks", expected.open_link).status == 200
    lost_group = backend.call("GET", expected.revoked_stream_ids[0]).json["group"]
    lost_nodes = list_group_nodes(cluster, lost_group)
    cluster.kill_processes(*lost_nodes)
    wait_until(lambda: backend.call("GET", expected.open_link_stream_id).status == 200, "the shard answers")
    check_accounts()
    revoked = cluster.run_json("accounts", "revoke-url", expected.open_link["link_id"])
    assert [stream["stream_id"] for stream in revoked] == [expected.open_link_stream_id]

    cluster.start_processes(*lost_nodes)
    wait_until(lambda: all(group["redundancy"] == "full" for group in cluster.get_status()["groups"]), "recovery")
    assert backend.call("POST", expected.open_link_stream_id, "resume").status == 403
    for stream_id, request in expected.requests_by_stream_id.items():
        fields = {name: value for name, value in request.items() if value != ""}  # 0.3.0 took "" for no account.
        assert backend.admit(**fields).json["stream_id"] == stream_id


@pytest.mark.parametrize("catalog_source", ["etcd", "nodes"])
def test_stored_tracks_open(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, catalog_source: str
) -> None:
    directory = tmp_path / "cluster-0"
    directory.mkdir()
    archive_path = Path(__file__).with_name("stored_tracks_0.4.0.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive_path, "-C", directory], check=True)
    if catalog_source == "nodes":
        shutil.rmtree(directory / "data/etcd-0")
    expected = ExpectedTracks(**json.loads((directory / "expected.json").read_text()))
    set_wall_clock(monkeypatch, tmp_path, expected.unix_time_s + 3600)
    cluster = start_cluster()

    assert read_contents(cluster) == expected.contents
    assert not any(report["repaired_piece_count"] for report in cluster.run_json("verify"))
    export = cluster.export_title(TITLE)
    for slot in (0, 1):
        cluster.kill_node(list_replicas(cluster, TITLE)[0]["group"], slot)
    assert cluster.export_title(TITLE) == export
