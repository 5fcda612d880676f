"""Maintenance of a node is granted only while it is safe."""

import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.api_calls import (
    call_headend,
    call_required_headend,
    get_metric,
    get_node,
    get_redundancy,
    list_damaged_titles,
    list_group_nodes,
    log_events,
    poll_status,
    wait_for_node_state,
    wait_for_redundancy,
)
from tests.support.config_files import create_node_config
from tests.support.disks import find_layer_file, get_data_directory
from tests.support.http_requests import send_request
from tests.support.media_files import compute_sha256, generate_film
from tests.support.players import TimedPlayer, summarize_stalls
from tests.support.polling import poll_until, wait_until
from tests.support.title_transfers import export_sha256, ingest_title
from tests.support.wall_clock import start_with_clock_offset


@pytest.mark.isolated
def test_maintenance_keeps_slot_from_duplicate_name(start_cluster):
    """Trigger: a new machine with an empty disk starts with a copy of node-1's configuration, is refused, and keeps
    running. node-1 later restarts under `nodes maintenance`, as in the upgrade runbook. node-2 dies during the
    resulting rebuild.
    Expected: node-1 keeps its slot, so the title exports with node-2 dead.
    """
    cluster = start_cluster(gateways=0, spares=0)
    film = generate_film(cluster, "film.ts", 120, 4, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    create_node_config(cluster, "node-9", "node-1")
    cluster.kill_processes("node-2")
    config_path = cluster.directory / "config/node-2.toml"
    config_path.write_text("link_mbit = 3\n" + config_path.read_text())  # A rebuild lasts 20 s; a real one, hours.
    cluster.start_processes("node-2")
    cluster.start_processes("node-9")
    time.sleep(6)
    wait_for_redundancy(cluster, 1)
    node_id = get_node(cluster, "node-1")["node_id"]
    cluster.run("nodes", "maintenance", "node-1")
    cluster.kill_processes("node-1")
    time.sleep(4)  # The duplicate repeats its registration meanwhile.
    cluster.start_processes("node-1")
    time.sleep(4)
    has_slot = get_node(cluster, "node-1")["node_id"] == node_id
    cluster.kill_processes("node-2")
    time.sleep(20)
    log_events(cluster, 5)
    print("node-1 logged:", (cluster.directory / "logs/node-1.log").read_text().splitlines()[-3:])
    redundancy, sha256 = get_redundancy(cluster), export_sha256(cluster, "film", 30)
    assert (
        has_slot and sha256 == expected_sha256
    ), f"has_slot={has_slot}, redundancy={redundancy} and {'an exact export' if sha256 == expected_sha256 else sha256}"


@pytest.mark.long
def test_maintenance_waits_for_unrepaired_pieces(start_cluster):
    """Trigger: one file of node-1 is zeroed, and `verify` makes node-1 find that and start the repair. The operator
    gets maintenance for node-2, and then follows "Replace a disk" for it. The links are slow, so that the repair
    takes seconds.
    Expected: maintenance is refused until the repair has ended, so the title exports afterwards.
    """
    cluster = start_cluster(gateways=0)
    film = generate_film(cluster, "film.ts", 400, 1, 1)
    expected_sha256 = compute_sha256(film)
    ingest_title(cluster, "film", film)
    layer_path = find_layer_file(cluster, "node-1", "film")
    cluster.down()
    for config_path in cluster.directory.glob("config/node-*.toml"):
        config_path.write_text("link_mbit = 8\n" + config_path.read_text())
    layer_path.write_bytes(bytes(layer_path.stat().st_size))
    cluster.up()
    wait_for_redundancy(cluster, 1)
    cluster.spawn_cli("verify", "film", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    metrics_address = cluster.read_config("node-1")["http_listen"]
    wait_until(lambda: get_metric(metrics_address, "repaired_pieces_total") >= 3, "start of the repair", 30)
    print(f"redundancy={get_redundancy(cluster)} damaged_titles={list_damaged_titles(cluster)}")
    wait_until(lambda: cluster.attempt("nodes", "maintenance", "node-2").returncode == 0, "maintenance", 90, 1)
    print(f"granted with repaired_pieces_total={get_metric(metrics_address, 'repaired_pieces_total')}")
    cluster.kill_processes("node-2")
    shutil.rmtree(get_data_directory(cluster, "node-2"))
    cluster.start_processes("node-2")
    time.sleep(30)
    log_events(cluster, 5)
    damaged_titles, sha256 = list_damaged_titles(cluster), export_sha256(cluster, "film", 60)
    assert (
        sha256 == expected_sha256
    ), f"damaged_titles={damaged_titles} and {'an exact export' if sha256 == expected_sha256 else sha256}"


def test_maintenance_is_not_ended_by_woken_headend(start_cluster):
    """Trigger: one head-end is paused. `nodes maintenance node-1 --end` fails over from it and exits 0. node-1 then
    gets a new maintenance period, and the head-end wakes.
    Expected: node-1 stays in maintenance, so that of node-2 is refused.
    """
    cluster = start_cluster(headends=2, gateways=0)
    paused_name = f"headend-{1 - int(poll_status(cluster)['groups'][0]['owner'][-1])}"
    cluster.signal_process(paused_name, signal.SIGSTOP)
    for _ in range(10):  # Each command starts at a random head-end.
        cluster.run("nodes", "maintenance", "node-1", "--end")
    cluster.run("nodes", "maintenance", "node-1")
    cluster.signal_process(paused_name, signal.SIGCONT)
    time.sleep(4)
    remaining_s = get_node(cluster, "node-1")["maintenance_remaining_s"]
    result = cluster.attempt("nodes", "maintenance", "node-2")
    assert result.returncode == 1, f"remaining_s={remaining_s} for node-1, and {result.stdout + result.stderr}"


def wait_for_owner(cluster, name):
    wait_until(
        lambda: [(group["owner"], group["is_admitting"]) for group in poll_status(cluster)["groups"]] == [(name, True)],
        f"owner={name}",
        20,
    )


def test_maintenance_survives_clock_skew(start_cluster):
    """A maintenance period must last for its duration on every head-end. headend-0, whose clock is 15 min behind,
    grants node-0 a maintenance period of 600 s, and dies. headend-1 takes over.
    Expected: headend-1 refuses a maintenance period for node-1 with 409, and gives the stopped node-0's slot to no
    spare.
    """
    cluster = start_cluster({"headend.spare_delay_s": 3}, headends=2, group_size=4, spares=1, gateways=0)
    first_node, second_node = list_group_nodes(cluster, 0)[:2]
    cluster.kill_processes("headend-0", "headend-1")
    start_with_clock_offset(cluster, -900, "headend-0")
    wait_for_owner(cluster, "headend-0")
    wait_for_redundancy(cluster, 1)
    call_required_headend(cluster, 0, "PUT", f"/v1/nodes/{first_node}/maintenance", {"duration_s": 600})
    cluster.start_processes("headend-1")
    cluster.kill_processes("headend-0")
    wait_for_owner(cluster, "headend-1")
    status, _ = call_headend(cluster, 1, "PUT", f"/v1/nodes/{second_node}/maintenance", {"duration_s": 600})
    cluster.kill_processes(first_node)
    time.sleep(7)
    has_slot = any(node["name"] == first_node and node["slot"] is not None for node in poll_status(cluster)["nodes"])
    assert status == 409 and has_slot, f"HTTP {status} and has_slot={has_slot}"


def test_maintenance_is_safe_beside_node_with_wrong_clock(start_cluster):
    """The operator follows the runbook: `nodes maintenance` for another node, which is then stopped for 15 s.
    Expected: the maintenance is refused, or no viewer stalls.
    """
    cluster = start_cluster(group_size=4, spares=0, gateways=0)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 0.3, 1))
    cluster.kill_processes("node-1")
    start_with_clock_offset(cluster, 13 * 3600, "node-1")
    time.sleep(3)
    players = [TimedPlayer(cluster, "film", "--from", 2 * index) for index in range(6)]
    time.sleep(18)
    redundancy = poll_status(cluster)["groups"][0]["redundancy"]
    is_granted = cluster.attempt("nodes", "maintenance", "node-2").returncode == 0
    if is_granted:
        cluster.kill_processes("node-2")
        time.sleep(15)
    failed_count, summary = summarize_stalls(players)
    assert failed_count == 0, f"redundancy={redundancy} is_granted={is_granted}; {summary}"


def test_maintenance_waits_for_repair_of_lost_pieces(start_cluster):
    """The layer file of node-1 is corrupt, and node-2 is down for longer than spare_delay_s, so the spare's rebuild
    ends with lost pieces. node-2 then returns with its intact disk, and the spare starts to repair its pieces from
    it. The operator repeats `nodes maintenance node-3` until it is granted, and then replaces the disk of node-3.
    Expected: maintenance is refused until nothing that can be repaired remains, so the title survives the disk
    swap.
    """

    def count_repaired_pieces(name):
        metrics = send_request(get_node(cluster, name)["http_address"], "GET", "/metrics")[1].decode()
        return int(float(re.search(r"\nstripecast_repaired_pieces_total (\S+)", metrics)[1]))

    cluster = start_cluster({"headend.spare_delay_s": 2}, gateways=0, link_mbit=20)
    film = generate_film(cluster, "film.ts", 200, 2, 1)
    ingest_title(cluster, "film", film)
    layer_path = find_layer_file(cluster, "node-1", "film")
    with open(layer_path, "r+b") as layer_file:
        layer_file.write(bytes(layer_path.stat().st_size))
    cluster.kill_processes("node-2")
    wait_for_node_state(cluster, "node-8", ["active"])
    wait_for_redundancy(cluster, 1)
    print(f"the rebuild has ended: damaged_titles={list_damaged_titles(cluster)}")
    cluster.start_processes("node-2")
    # node-1 can repair one piece without node-2: that of the last, shorter stripe.
    wait_until(lambda: count_repaired_pieces("node-8") or count_repaired_pieces("node-1") > 1, "the first repair", 40)
    wait_until(lambda: cluster.attempt("nodes", "maintenance", "node-3").returncode == 0, "maintenance", 90, 1)
    repaired_counts = {name: count_repaired_pieces(name) for name in ("node-1", "node-8")}
    print(f"maintenance is granted: redundancy={get_redundancy(cluster)} repaired_counts={repaired_counts}")
    cluster.kill_processes("node-3")
    shutil.rmtree(get_data_directory(cluster, "node-3"))
    get_data_directory(cluster, "node-3").mkdir()
    cluster.start_processes("node-3")
    wait_until(lambda: get_redundancy(cluster) not in ("full", "damaged"), "the loss of node-3", 10)
    poll_until(lambda: get_redundancy(cluster) == "full" and not list_damaged_titles(cluster), 30)
    expected_sha256, actual_sha256 = compute_sha256(film), export_sha256(cluster, "film")
    assert actual_sha256 == expected_sha256, actual_sha256


def test_maintenance_runbook_covers_spares(start_cluster):
    """The loop of docs/rolling-restart.md ends for a spare too."""
    command = re.search(r"^until stripecast (.*) storage-4;", Path("docs/rolling-restart.md").read_text(), re.M)[1]
    cluster = start_cluster(group_size=3, spares=1, gateways=0)
    arguments = (*command.split(), list_group_nodes(cluster, None)[0])
    wait_until(lambda: cluster.attempt(*arguments).returncode == 0, "the maintenance of a spare is granted", 30, 1)
