"""A disk that is moved to another node and back is refused as retired, so its group cannot fall back on it.

The disk of node-1 runs for a while in node-8, the spare. Both disks are then put back, and node-8 starts 2 s before
node-1. No operator has retired a node. node-2 dies 4 s later.
Expected: the disk keeps or regains its slot, and the title is exported exactly.
--control: node-1 starts before node-8.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message, wait_until
from storage_support import get_data_directory, get_node, log_events, wait_for_state

with LocalCluster("--gateways", 0, "--link-mbit", 20) as cluster:
    film = cluster.generate_film("film.ts", 280, 3, 1)
    for title in ("film", "second"):
        cluster.ingest_title(title, film)
    holder_directory, spare_directory = get_data_directory(cluster, "node-1"), get_data_directory(cluster, "node-8")
    cluster.kill_processes("node-1", "node-8")
    removed_directory = spare_directory.rename(cluster.directory / "removed")
    holder_directory.rename(spare_directory)
    cluster.start_processes("node-8")
    wait_for_state(cluster, "node-8", ["active"])

    cluster.kill_processes("node-8")
    spare_directory.rename(holder_directory)
    removed_directory.rename(spare_directory)
    for name in ("node-1", "node-8") if IS_CONTROL else ("node-8", "node-1"):
        cluster.start_processes(name)
        time.sleep(2)
    time.sleep(2)
    cluster.kill_processes("node-2")

    wait_until(lambda: get_node(cluster, "node-1").get("state") == "active", 30)
    log_events(cluster, 4)
    log_message("node-1 logged:", (cluster.directory / "logs/node-1.log").read_text().splitlines()[-1])
    expected_sha256, actual_sha256 = compute_sha256(film), cluster.export_sha256("film", 120)
exit_with_result(actual_sha256 == expected_sha256, f"an export with sha256={expected_sha256}", actual_sha256)
