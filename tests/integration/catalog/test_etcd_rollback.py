"""Wipes and snapshot restores of etcd undo nothing that was acknowledged, without an operator's command."""

import shutil
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.etcd_faults import erase_etcd, restore_snapshot, save_snapshot, start_without_nodes
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.stored_files import destroy_node
from tests.support.title_replicas import count_replica_files, list_replicas


@pytest.fixture
def cluster(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    """Has the title "first" in group 0 and "second" in group 1."""
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    for group, name in enumerate(("first", "second")):
        cluster.run("ingest", make_film(), "--title", name)
        assert list_replica_groups(cluster, name) == [group]
    return cluster


def list_replica_groups(cluster: LocalCluster, name: str) -> list[int]:
    return [replica["group"] for replica in list_replicas(cluster, name)]


def list_group_indexes(cluster: LocalCluster) -> list[int]:
    return [group["group"] for group in cluster.get_status()["groups"]]


def remove_second_group(cluster: LocalCluster) -> None:
    cluster.run("groups", "drain", 1, "--wait")
    cluster.run("groups", "remove", 1)


def play_to_end(cluster: LocalCluster, name: str) -> str:
    """Returns the id of a stream that has a position but no reservation."""
    playback = cluster.play(name, "--from", int(cluster.run_json("titles")[0]["duration_s"]) - 1)
    playback.assert_ends_without_stall()
    return playback.stream_id


def assert_catalog_equals(cluster: LocalCluster, expected_films: dict[str, Path]) -> None:
    assert cluster.list_title_names() == sorted(expected_films)
    for name, film in expected_films.items():
        assert cluster.export_title(name) == film.read_bytes()


def test_snapshot_does_not_revive_a_removed_group(cluster: LocalCluster, make_film: MakeFilm) -> None:
    backend = Backend(cluster)
    stream_id = play_to_end(cluster, "second")
    save_snapshot(cluster)
    cluster.run("delete", "first")
    remove_second_group(cluster)
    expected_position_s = backend.call("GET", stream_id).json["position_s"]
    restore_snapshot(cluster)
    cluster.up()

    assert_catalog_equals(cluster, {"second": make_film()})
    assert backend.call("GET", stream_id).json["position_s"] == expected_position_s > 0
    assert list_group_indexes(cluster) == [0]


def test_snapshot_from_a_drain_keeps_the_moved_title(cluster: LocalCluster, make_film: MakeFilm) -> None:
    (source,) = list_replicas(cluster, "second")
    target_node = cluster.get_node(0, 0)
    cluster.run("groups", "drain", 1)
    wait_until(lambda: cluster.run_json("catalog", "summary")["groups"][0]["replica_count"] == 2, "the copy starts")
    save_snapshot(cluster)
    wait_until(lambda: count_replica_files(cluster, source) == 0, "the source is erased")
    restore_snapshot(cluster)
    with start_without_nodes(cluster, [target_node]):
        assert cluster.list_title_names() == ["first", "second"]
    assert_catalog_equals(cluster, {"first": make_film(), "second": make_film()})


def test_source_of_a_move_is_erased_after_the_copy_has_markers(cluster: LocalCluster, make_film: MakeFilm) -> None:
    (source,) = list_replicas(cluster, "second")
    file_count = count_replica_files(cluster, source)
    marker_logs = [Path(cluster.get_node(0, slot)["data_directory"], "markers.log") for slot in range(3)]
    cluster.run("groups", "drain", 1)
    wait_until(lambda: count_replica_files(cluster, source) < file_count, "the erasure starts")
    assert sum(b"second" in path.read_bytes() for path in marker_logs) >= 2
    erase_etcd(cluster)
    cluster.up()
    assert_catalog_equals(cluster, {"first": make_film(), "second": make_film()})


def test_idempotency_key_names_one_stream_after_a_move_and_a_wipe(cluster: LocalCluster) -> None:
    def admit_stream() -> str:
        return str(Backend(cluster).admit(title="second", idempotency_key="key").json["stream_id"])

    stream_id = admit_stream()
    cluster.run("groups", "drain", 1)
    wait_until(lambda: 0 in list_replica_groups(cluster, "second"), "the copy is published")
    assert admit_stream() == stream_id
    erase_etcd(cluster)
    cluster.up()
    assert admit_stream() == stream_id


def test_index_of_a_removed_group_is_not_reused_after_a_wipe(cluster: LocalCluster) -> None:
    backend = Backend(cluster)
    stream_id = play_to_end(cluster, "second")
    remove_second_group(cluster)
    revoked_stream = backend.call("DELETE", stream_id).json
    erase_etcd(cluster)
    cluster.up()
    assert cluster.list_title_names() == ["first", "second"]
    cluster.run("groups", "add")

    assert list_group_indexes(cluster) == [0, 2]
    assert backend.call("GET", stream_id).json["position_s"] == revoked_stream["position_s"]
    assert backend.call("POST", stream_id, "resume").status == 403


def test_replacement_is_refused_until_every_group_is_read(cluster: LocalCluster, make_film: MakeFilm) -> None:
    replacement = make_film(seed=1)
    old_version = cluster.run_json("titles")[1]["version"]
    nodes = [cluster.get_node(1, slot) for slot in range(3)]
    erase_etcd(cluster)
    with start_without_nodes(cluster, nodes):
        assert cluster.export_title("first") == make_film().read_bytes()
        refusal = cluster.request("POST", "/v1/titles/second/ingests", {"rendition_count": 1, "replace": True})
        assert "markers of group 1" in refusal.json["error"]["message"]
        assert cluster.request("GET", "/v1/titles/second").status == 503
    cluster.run("ingest", replacement, "--title", "second", "--replace")
    erase_etcd(cluster)
    cluster.up()

    assert_catalog_equals(cluster, {"first": make_film(), "second": replacement})
    assert cluster.run_json("titles")[1]["version"] > old_version


def test_abandoning_a_lost_group_ends_the_refusals(cluster: LocalCluster, make_film: MakeFilm) -> None:
    assert "drain and remove it" in cluster.run("groups", "abandon", 1, "--accept-data-loss", check=False).stderr
    nodes = [cluster.get_node(1, slot) for slot in range(3)]
    erase_etcd(cluster)
    with start_without_nodes(cluster, nodes):
        cluster.run("groups", "abandon", 1, "--accept-data-loss")
        cluster.run("ingest", make_film(seed=1), "--title", "second")
    assert_catalog_equals(cluster, {"first": make_film(), "second": make_film(seed=1)})
    wait_until(
        lambda: sum(node["state"] == "orphaned" for node in cluster.get_status()["nodes"]) == 3,
        "the group's nodes keep their files",
    )
    assert cluster.get_status()["spare_count"] == 0
    cluster.kill_all("nodes")
    for node in nodes:
        shutil.rmtree(node["data_directory"])
    cluster.up()
    wait_until(lambda: cluster.get_status()["spare_count"] == 3, "the group's emptied nodes are spares")


def test_snapshot_from_before_restarts_and_disk_changes(
    cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    save_snapshot(cluster)
    shutil.copytree(cluster.get_node(1, 1)["data_directory"], tmp_path / "old-disk")
    cluster.run("ingest", make_film(seed=1), "--title", "first", "--replace")
    cluster.kill_all("nodes")
    restore_snapshot(cluster)
    cluster.up()
    cluster.run("delete", "second")
    destroy_node(cluster, 0, 0)
    erase_etcd(cluster)
    cluster.up()
    cluster.run("ingest", make_film(), "--title", "third")
    data_directory = destroy_node(cluster, 1, 1)["data_directory"]
    shutil.copytree(tmp_path / "old-disk", data_directory)
    restore_snapshot(cluster)
    cluster.up()

    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["active"] * 6
    assert_catalog_equals(cluster, {"first": make_film(seed=1), "third": make_film()})


def test_replacement_is_refused_while_the_group_of_the_old_version_is_down(
    cluster: LocalCluster, make_film: MakeFilm
) -> None:
    """That group would serve the old version after a loss of etcd, until the group of the new one is read."""
    for slot in (1, 2):
        cluster.kill_node(1, slot)
    wait_until(lambda: cluster.get_status()["groups"][1]["faulty_slots"] == [1, 2], "both nodes are down")
    refusal = cluster.request("POST", "/v1/titles/second/ingests", {"rendition_count": 1, "replace": True})
    assert refusal.status == 503 and "group 1 has an earlier version" in refusal.json["error"]["message"]
    cluster.run("ingest", make_film(), "--title", "second")  # A repair withdraws no version.
    assert cluster.export_title("second") == make_film().read_bytes()

    cluster.up()
    cluster.run("ingest", make_film(seed=1), "--title", "second", "--replace")
    assert cluster.export_title("second") == make_film(seed=1).read_bytes()
