"""Who holds a slot after node failures and operator requests."""

import shutil
import time
from pathlib import Path

import pytest

from tests.support.cluster_state import (
    get_server,
    list_event_types,
    pause_process,
    wait_for_event,
    wait_for_ready_groups,
    wait_for_state,
)
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.stored_files import destroy_node

SPARE_DELAY_S = 2


@pytest.fixture
def start_with_film(start_cluster: StartCluster, make_film: MakeFilm) -> StartCluster:
    def start_and_ingest(spares: int) -> LocalCluster:
        cluster = start_cluster(spares=spares, gateways=0, settings={"headend.spare_delay_s": SPARE_DELAY_S})
        cluster.run("ingest", make_film(), "--title", "film")
        return cluster

    return start_and_ingest


def assert_survives_node_loss(cluster: LocalCluster, film: Path) -> None:
    wait_for_ready_groups(cluster)
    cluster.kill_node(0, 0)
    assert cluster.export_title("film") == film.read_bytes()


@pytest.mark.sanitized
def test_paused_node_is_replaced_and_wakes_as_a_spare(start_with_film: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_with_film(spares=1)
    node = cluster.get_node(0, 3)
    with pause_process(node["pid"]):
        wait_for_event(cluster, "rebuild_completed")
    wait_for_state(cluster, node["name"], "spare")
    assert list_event_types(cluster).count("node_suspected") == 1
    assert_survives_node_loss(cluster, make_film())


def test_second_failure_gets_no_spare_until_the_first_holder_is_reinstated(
    start_with_film: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_with_film(spares=2)
    first = cluster.get_node(0, 3)
    # The spares are down until the second failure, since a rebuild that completes before it leaves a single failure.
    spare_names = [node["name"] for node in cluster.get_status()["nodes"] if node["state"] == "spare"]
    cluster.kill_processes(*spare_names)
    for name in spare_names:
        wait_for_state(cluster, name, "down")
    with pause_process(first["pid"]):
        wait_for_event(cluster, "node_suspected")
        second = cluster.kill_node(0, 5)
        cluster.start_processes(*spare_names)
        for name in spare_names:
            wait_until(lambda: get_server(cluster, name)["state"] != "down", f"{name} has registered")
        wait_for_event(cluster, "spare_assigned")
        time.sleep(2 * SPARE_DELAY_S)
        assert cluster.get_node(0, 5)["name"] == second["name"]
        assert cluster.request("POST", f"/v1/nodes/{second['name']}/replace").status == 409
        assert cluster.request("DELETE", f"/v1/nodes/{first['name']}").status == 409
    wait_for_event(cluster, "rebuild_completed", count=2)
    assert cluster.get_node(0, 3)["name"] == first["name"]
    assert_survives_node_loss(cluster, make_film())


def test_spare_that_dies_before_its_rebuild_is_replaced(start_with_film: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_with_film(spares=1)
    spare = next(node for node in cluster.get_status()["nodes"] if node["state"] == "spare")
    cluster.up(spares=2)
    node = cluster.kill_node(0, 3)
    with pause_process(spare["pid"]):
        assert cluster.request("POST", f"/v1/nodes/{node['name']}/replace").status == 200
        assert get_server(cluster, spare["name"])["slot"] == 3
        kill_process(spare["pid"])
    wait_for_event(cluster, "spare_assigned", count=2)
    assert_survives_node_loss(cluster, make_film())


def test_node_with_an_empty_disk_needs_no_spare(start_with_film: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_with_film(spares=0)
    node = destroy_node(cluster, 0, 3)
    cluster.up()
    wait_for_event(cluster, "rebuild_completed")
    assert cluster.get_node(0, 3)["node_id"] != node["node_id"]
    assert_survives_node_loss(cluster, make_film())


def test_maintenance_starts_no_rebuild_and_excludes_a_second_node(start_with_film: StartCluster) -> None:
    cluster = start_with_film(spares=1)
    first_path, second_path = (f"/v1/nodes/{cluster.get_node(0, slot)['name']}/maintenance" for slot in (3, 4))
    assert cluster.request("PUT", first_path, {"duration_s": -1}).status == 400
    assert cluster.request("PUT", first_path, {"duration_s": 600}).status == 200
    cluster.kill_node(0, 3)
    time.sleep(2 * SPARE_DELAY_S)
    assert "degraded" in cluster.request("PUT", second_path, {"duration_s": 600}).json["error"]["message"]
    cluster.up()
    wait_for_ready_groups(cluster)
    assert cluster.request("DELETE", first_path).status == 200
    assert cluster.request("PUT", second_path, {"duration_s": 600}).status == 200
    assert "spare_assigned" not in list_event_types(cluster)


def test_healthy_node_is_replaced_and_retired(start_with_film: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_with_film(spares=1)
    name = cluster.get_node(0, 3)["name"]
    playback = cluster.play("film")
    playback.wait_for_unit(0)
    assert cluster.request("POST", f"/v1/nodes/{name}/replace").status == 200
    wait_for_state(cluster, name, "spare")
    assert cluster.request("DELETE", f"/v1/nodes/{name}").status == 200
    playback.assert_ends_without_stall()
    assert name not in [node["name"] for node in cluster.request("GET", "/v1/status").json["nodes"]]
    assert "is retired" in cluster.read_log(name)
    assert_survives_node_loss(cluster, make_film())


def test_copied_disk_is_fenced_and_blocks_no_rebuild(start_with_film: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_with_film(spares=1)
    spare = next(node for node in cluster.get_status()["nodes"] if node["state"] == "spare")
    kill_process(spare["pid"])
    shutil.copytree(cluster.get_node(0, 1)["data_directory"], spare["data_directory"], dirs_exist_ok=True)
    playback = cluster.play("film")
    playback.wait_for_unit(0)
    destroy_node(cluster, 0, 3)
    assert "is a copy of its disk" in cluster.run("cluster", "up", cluster.directory, "--detach", check=False).stderr
    wait_for_event(cluster, "rebuild_completed")
    playback.assert_ends_without_stall()
    assert_survives_node_loss(cluster, make_film())


def test_disk_of_another_cluster_is_refused(start_cluster: StartCluster) -> None:
    cluster, other = (start_cluster(group_size=3, spares=0, gateways=0) for _ in range(2))
    shutil.copy(
        Path(other.get_node(0, 0)["data_directory"]) / "identity.json", cluster.kill_node(0, 0)["data_directory"]
    )
    assert "belongs to cluster" in cluster.run("cluster", "up", cluster.directory, "--detach", check=False).stderr
