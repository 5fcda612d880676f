"""The reinstatement of an old holder discards the spare's share of every title that was saved in its absence.

node-1 is down, and the spare's rebuild finds one corrupt piece of the title "old" on node-2, so "old" is damaged. The
title "new" is then saved on eight healthy nodes and verified. node-1 returns and is reinstated, although it lacks
"new". "new" suffers one fault on one node: one corrupt byte on node-2, or with --kill the death of node-3 during the
catch-up.
Expected: "new" is exported exactly, because seven intact shares of it are on running nodes.
--control: node-1 does not return.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_node, invert_byte, list_damaged_titles, log_events, wait_for_state

SHOULD_KILL = "--kill" in sys.argv

with LocalCluster("--gateways", 0, "--link-mbit", 20 if SHOULD_KILL else 1000) as cluster:
    cluster.ingest_title("old", cluster.generate_film("old.ts", 28, 1, 1))
    invert_byte(find_layer_file(cluster, "node-2", "old"), 1000)
    cluster.kill_processes("node-1")
    film = cluster.generate_film("new.ts", 140, 4, 2)
    wait_for_state(cluster, "node-8", ["active"])
    cluster.wait_for_redundancy(1)
    cluster.ingest_title("new", film)
    cluster.run_cli("verify", "new", check=True)
    log_message("damaged titles after the rebuild:", list_damaged_titles(cluster))

    if not SHOULD_KILL:
        invert_byte(find_layer_file(cluster, "node-2", "new"), 1000)
    if not IS_CONTROL:
        cluster.start_processes("node-1")
        wait_until(lambda: get_node(cluster, "node-1").get("slot") is not None, 10)
    if SHOULD_KILL:
        cluster.kill_processes("node-3")
    time.sleep(10)

    expected_sha256 = compute_sha256(film)
    wait_until(lambda: cluster.export_sha256("new") == expected_sha256, 45, interval_s=2)
    actual_sha256 = cluster.export_sha256("new")
    log_events(cluster, 8)
    damaged_titles, spare_state = list_damaged_titles(cluster), get_node(cluster, "node-8")["state"]
exit_with_result(
    actual_sha256 == expected_sha256,
    f'an export of "new" with sha256={expected_sha256}',
    f"{actual_sha256}, damaged_titles={damaged_titles}, state of node-8: {spare_state}",
)
