"""A process that was refused for a duplicate name takes the slot of the real node while that is in maintenance.

Trigger: a new machine with an empty disk starts with a copy of node-1's configuration, is refused, and keeps running.
node-1 later restarts under `nodes maintenance`, as in the upgrade runbook. node-2 dies during the resulting rebuild.
Expected: node-1 keeps its slot, so the title exports with node-2 dead.
--control: the new machine has its own name.
"""
import time

from leads_support import create_node_config, set_config_value
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    compute_sha256,
    enter_private_namespaces,
    exit_with_result,
    log_message,
)
from storage_support import get_node, get_redundancy, log_events

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--spares", 0) as cluster:
    film = cluster.generate_film("film.ts", 120, 4, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    create_node_config(cluster, "node-9", "node-1")
    cluster.kill_processes("node-2")
    config_path = cluster.directory / "config/node-2.toml"
    config_path.write_text("link_mbit = 3\n" + config_path.read_text())  # A rebuild lasts 20 s; a real one, hours.
    cluster.start_processes("node-2")
    if IS_CONTROL:
        set_config_value(cluster, "node-9", "name", "node-9")
    cluster.start_processes("node-9")
    time.sleep(6)
    cluster.wait_for_redundancy(1)
    node_id = get_node(cluster, "node-1")["node_id"]
    cluster.run_cli("nodes", "maintenance", "node-1", check=True)
    cluster.kill_processes("node-1")
    time.sleep(4)
    cluster.start_processes("node-1")
    time.sleep(4)
    has_slot = get_node(cluster, "node-1")["node_id"] == node_id
    cluster.kill_processes("node-2")
    time.sleep(20)
    log_events(cluster, 5)
    log_message("node-1 logged:", (cluster.directory / "logs/node-1.log").read_text().splitlines()[-3:])
    redundancy, sha256 = get_redundancy(cluster), cluster.export_sha256("film", 30)
exit_with_result(
    has_slot and sha256 == expected_sha256,
    "has_slot=True and an exact export",
    f"has_slot={has_slot}, redundancy={redundancy} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
