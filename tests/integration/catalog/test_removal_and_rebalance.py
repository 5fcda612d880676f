"""`groups remove` and `groups rebalance` end, and lose nothing."""

import base64
import re
import subprocess
import time

import pytest

from tests.support.api_calls import (
    call_required_api,
    count_replicas,
    fail_nodes,
    fetch_title_names,
    list_group_nodes,
    list_owners,
    list_replica_groups,
    wait_for_redundancy,
)
from tests.support.config_files import get_port, replace_in_config
from tests.support.etcd_faults import wipe_etcd
from tests.support.media_files import generate_film
from tests.support.polling import sleep_until, wait_until
from tests.support.position_files import add_archived_positions
from tests.support.tcp_proxies import TcpProxy
from tests.support.title_transfers import ingest_title


def test_removal_and_rebalance_end_with_dead_node(start_cluster):
    """Two groups hold equal amounts. One node dies, and there is no spare.
    Expected: the command ends, with "balanced" or with an error that names the node.
    """
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    film = generate_film(cluster, "film.ts", 10, 0.3, 1)
    for title in "abcd":
        ingest_title(cluster, title, film)
    assert count_replicas(cluster) == {0: 2, 1: 2}, "the groups are not balanced"
    fail_nodes(cluster, "node-3")
    result = cluster.attempt("groups", "rebalance", "--wait", timeout_s=60)
    assert result.returncode != 124, result.stdout + result.stderr


def get_identity(cluster, name):
    status, content = cluster.call_api("GET", f"/v1/titles/{name}")
    assert status == 200, f"lookup of {name}: {content}"
    return content["title"]["title_id"], content["title"]["version"]


def test_removal_and_rebalance_keep_deletions(start_cluster):
    """The title "moved" is moved to group 1, and "local" is saved there. Both are deleted, group 1 is drained and
    removed, and etcd is wiped. Then "local" is ingested again, and `titles prepare` is run for the deleted "moved".
    Expected: "local" keeps its title id and gets a new version, so a repetition of its earlier DELETE leaves it in
    place; `titles prepare` answers that "moved" does not exist, and the head-end keeps running.
    """
    cluster = start_cluster(groups=2, spares=0, gateways=0)
    old_film, new_film = (generate_film(cluster, f"film-{seed}.ts", 20, 0.3, seed) for seed in (1, 2))
    ingest_title(cluster, "moved", old_film)
    assert list_replica_groups(cluster, "moved") == [0], "the first title is not in group 0"
    cluster.run("groups", "drain", 0, "--wait")
    ingest_title(cluster, "local", old_film)
    cluster.run("groups", "drain", 0, "--cancel")
    old_id, old_version = get_identity(cluster, "local")
    for title in ("moved", "local"):
        cluster.run("delete", title)
    cluster.run("groups", "drain", 1, "--wait")
    cluster.run("groups", "remove", 1)
    wipe_etcd(cluster)
    cluster.run("catalog", "restore")
    ingest_title(cluster, "local", new_film)
    new_id, new_version = get_identity(cluster, "local")
    print(f"local: title_id {old_id} version {old_version}, then title_id {new_id} version {new_version}")
    cluster.call_api("DELETE", f"/v1/titles/local?version={old_version}")
    is_listed = "local" in fetch_title_names(cluster)
    result = cluster.attempt("titles", "prepare", "moved", "--viewers", 100)
    print("titles prepare:", result.returncode, result.stderr.strip())
    is_running = bool(cluster.get_process_id("headend-0"))
    if not is_running:
        cluster.start_processes("headend-0")
        time.sleep(5)
        print("exit status of the restarted head-end:", cluster.children[-1].poll())
    actual = (new_id == old_id, new_version != old_version, is_listed, is_running)
    template = "has_same_id={} has_new_version={} is_listed={} is_headend_running={}"
    assert all(actual), template.format(*actual)


def test_removal_and_rebalance_end_within_timeout(start_cluster):
    """Trigger: two nodes of a drained group of three are stopped before the removal.
    Expected: the command exits within 45 s.
    """
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    cluster.run("groups", "drain", 1, "--wait")
    fail_nodes(cluster, *list_group_nodes(cluster, 1)[:2])
    result = cluster.attempt("groups", "remove", 1, timeout_s=45)
    assert result.returncode in (0, 1), result.stdout + result.stderr


def test_removal_and_rebalance_end_after_power_loss(start_cluster):
    """Regression: `groups remove` neither ends nor names a cause if a power loss has left one node of the drained group
    of four dead.
    Expected: the command exits within 35 s.
    """
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    cluster.run("groups", "drain", 1, "--wait")
    names = list_group_nodes(cluster, 1)
    cluster.kill_processes(*names[:4])
    cluster.start_processes(*names[1:])
    time.sleep(3)
    result = cluster.attempt("groups", "remove", 1, timeout_s=35)
    assert result.returncode in (0, 1), result.stdout + result.stderr


@pytest.mark.slow
def test_removal_and_rebalance_succeed_after_drain(start_cluster):
    """The nodes have 150 records in each bucket file, which is 7% of the 30 days that journal/positions.md computes. No
    fault.
    Expected: `groups drain 0 --wait` and then `groups remove 0` exit 0.
    """
    cluster = start_cluster(group_size=3, spares=3, gateways=0, link_mbit=1000)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 20, 0.2, 1))
    add_archived_positions(cluster, records_per_bucket=150, age_s=86400)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    cluster.run("groups", "drain", 0, "--wait")
    result = cluster.attempt("groups", "remove", 0, timeout_s=200)
    assert result.returncode == 0, f"exit status {result.returncode}: {result.stderr}"


def test_removal_and_rebalance_continue_after_etcd_wipe(start_cluster):
    """Regression: after a wipe of etcd, a running `groups rebalance --wait` prints that the groups are balanced,
    although they are not.
    Expected: when the command succeeds, the new group has at least 9 of the 20 titles.
    """
    cluster = start_cluster(group_size=3, spares=3, gateways=0, link_mbit=20)
    film = generate_film(cluster, "film.mp4", 10, 1, 1)
    for index in range(20):
        ingest_title(cluster, f"film-{index}", film)
    cluster.run("groups", "add")
    wait_for_redundancy(cluster, 2)
    command = cluster.spawn_cli(
        "groups", "rebalance", "--wait", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    wait_until(lambda: call_required_api(cluster, "GET", "/v1/catalog")["is_rebalancing"], "rebalance", 10)
    time.sleep(0.3)
    wipe_etcd(cluster)
    output = command.communicate(timeout=120)[0].strip()
    time.sleep(20)
    replica_counts = wait_until(lambda: count_replicas(cluster), "catalog summary", 20)
    assert (
        command.returncode != 0 or replica_counts[1] >= 9
    ), f"replica_counts={replica_counts} 20 s after output={output!r}"


class ClusterReadProxy(TcpProxy):
    release_time = 0

    def delay_data(self, data):
        key = re.search(rb'"key":\s*"([^"]+)"', data)
        if key and b'"range_end"' in data and b"/cluster/" in base64.b64decode(key[1]):
            sleep_until(self.release_time)


@pytest.mark.isolated
def test_removal_and_rebalance_continue_after_late_group_read(start_cluster):
    """headend-1 forms the group. headend-0 plans moves; a proxy holds its reads of the cluster's records in etcd for 5
    s.
    Expected: when the command succeeds, the new group has some of the six titles.
    """
    cluster = start_cluster(group_size=3, spares=3, headends=2, gateways=0)
    film = generate_film(cluster, "film.mp4", 10, 0.3, 1)
    for index in range(6):
        ingest_title(cluster, f"film-{index}", film)
    etcd_port = get_port(cluster.read_config("headend-0")["etcd"]["endpoints"][0])
    proxy = ClusterReadProxy(etcd_port)
    cluster.kill_processes("headend-0", "headend-1")
    replace_in_config(cluster, "headend-0", f":{etcd_port}'", f":{proxy.port}'")
    cluster.start_processes("headend-0")
    wait_until(lambda: list_owners(cluster) == ["headend-0"], "ownership of headend-0", 30)
    cluster.start_processes("headend-1")
    time.sleep(6)
    assert list_owners(cluster) == ["headend-0"], "headend-0 does not own group 0"
    proxy.release_time = time.monotonic() + 5
    arguments = ["--headend", f"http://{cluster.headend_addresses[1]}", "groups"]
    cluster.run(*arguments, "add")
    result = cluster.attempt(*arguments, "rebalance", "--wait")
    time.sleep(15)
    replica_counts = wait_until(lambda: count_replicas(cluster), "catalog summary", 20)
    assert (
        result.returncode != 0 or replica_counts[1] > 0
    ), f"replica_counts={replica_counts} 15 s after output={(result.stdout + result.stderr).strip()!r}"
