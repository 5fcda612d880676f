"""A revocation after the data directories of a group have been restored from an earlier backup."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest

from tests.support.cluster_state import is_admitting, pause_process
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import make_command

SPARE_DELAY_S = 3


def back_up_and_revoke(cluster: LocalCluster, make_film: MakeFilm) -> str:
    """Copies all data directories, and returns a URL that was revoked afterwards."""
    cluster.run("ingest", make_film(), "--title", "film")
    url = cluster.request("POST", "/v1/urls", {"title": "film"}).json
    cluster.down()
    shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    cluster.up()
    cluster.run("accounts", "revoke-url", url["link_id"])
    return str(cluster.gateway_url + url["hls_path"])


def restore_nodes(cluster: LocalCluster, nodes: list[Any]) -> None:
    """Also kills the head-ends, which have the revocation in memory."""
    cluster.kill_all("headends")
    for node in nodes:
        kill_process(node["pid"])
    for node in nodes:
        shutil.rmtree(node["data_directory"])
        shutil.copytree(cluster.directory / "backup" / node["name"], node["data_directory"])


@contextlib.contextmanager
def restore_beside_absent_node(cluster: LocalCluster) -> Iterator[Any]:
    """Restores all of group 0 but the holder of slot 0, whose status entry it yields. That node returns at the end."""
    absent_node = cluster.get_node(0, 0)
    peers = [node for node in cluster.get_status()["nodes"] if node["group"] == 0 and node["slot"] != 0]
    with pause_process(absent_node["pid"]):
        restore_nodes(cluster, peers)
        start = subprocess.Popen(make_command("cluster", "up", cluster.directory, "--detach"))
        try:
            wait_until(lambda: is_admitting(cluster), "the restored nodes admit a viewer")
            yield absent_node
        finally:
            start.terminate()
            start.wait()


def open_url(cluster: LocalCluster, url: str) -> int:
    return cluster.request("GET", url, role=None).status


@pytest.mark.parametrize("group_size", [4, 8])
def test_restored_nodes_answer_for_no_revocation_while_a_peer_is_down(
    start_cluster: StartCluster, make_film: MakeFilm, group_size: int
) -> None:
    cluster = start_cluster(group_size=group_size, spares=0)
    url = back_up_and_revoke(cluster, make_film)
    with restore_beside_absent_node(cluster):
        assert open_url(cluster, url) == 503
        assert cluster.request("GET", "/v1/revocations").status == 503
    wait_until(lambda: open_url(cluster, url) == 403, "the returned node has supplied the revocation")


def test_other_groups_repair_a_group_whose_disks_were_all_restored(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=2, group_size=5, spares=0)
    url = back_up_and_revoke(cluster, make_film)
    restore_nodes(cluster, [node for node in cluster.get_status()["nodes"] if node["group"] == 0])
    cluster.up()
    wait_until(lambda: open_url(cluster, url) == 403, "group 0 has copied the revocation")
    assert len(cluster.request("GET", "/v1/revocations").json["revocations"]) == 1


def wait_past_spare_delay(cluster: LocalCluster) -> None:
    """Returns when the owner has blocked a replacement for twice the spare delay."""

    def has_delay_expired() -> bool:
        status = cluster.get_status()
        times = [event["time_unix_s"] for event in status["events"] if event["type"] == "replacement_blocked"]
        return bool(times) and status["time_unix_s"] > max(times) + 2 * SPARE_DELAY_S

    wait_until(has_delay_expired, "the spare delay has expired")


@pytest.mark.parametrize("group_size", [3, 8])
def test_spare_beside_restored_nodes_undoes_no_revocation(
    start_cluster: StartCluster, make_film: MakeFilm, group_size: int
) -> None:
    cluster = start_cluster({"headend.spare_delay_s": SPARE_DELAY_S}, group_size=group_size, spares=1)
    url = back_up_and_revoke(cluster, make_film)
    with restore_beside_absent_node(cluster) as absent_node:
        wait_past_spare_delay(cluster)
        assert cluster.get_node(0, 0)["name"] == absent_node["name"]
        assert "restored nodes need slot 0" in cluster.run("status", check=False).stdout
        remedy = f"nodes replace {absent_node['name']} --force"
        refusal = cluster.run("nodes", "replace", absent_node["name"], check=False)
        assert refusal.returncode != 0
        assert remedy in refusal.stderr
        response = cluster.request("GET", url, role=None)
        assert response.status == 503
        assert remedy in response.body.decode()
    wait_until(lambda: open_url(cluster, url) == 403, "the returned node has supplied the revocation")


def test_forced_replacement_ends_the_wait_of_restored_nodes(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=5, spares=1)
    url = back_up_and_revoke(cluster, make_film)
    with restore_beside_absent_node(cluster) as absent_node:
        wait_until(lambda: cluster.get_status()["groups"][0]["irreplaceable_slots"] == [0], "slot 0 is needed")
        cluster.run("nodes", "replace", absent_node["name"], "--force")
        wait_until(lambda: open_url(cluster, url) == 200, "the group answers from the backup's records")
