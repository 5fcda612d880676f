"""Retiring a node whose disk is not mounted lets it join as a spare on the parent file system, and rebuild there.

The disk of node-1 is lost, so each start is refused. The spare rebuilds the slot, and the operator retires node-1, as
docs/runbooks.md says. node-1 is started again, as systemd does after each exit. node-2 dies.
Expected: no replica file is written below the mount point while nothing is mounted there.
--control: node-1 is not retired.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command, wait_until
from storage_support import get_node, log_events, wait_for_state

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    data_directory = cluster.move_data_to_tmpfs("node-1")
    cluster.ingest_title("film", cluster.generate_film("film.ts", 28, 0.3, 1))
    cluster.kill_processes("node-1")
    run_command("umount", data_directory)
    cluster.start_processes("node-1")
    wait_until(lambda: not cluster.get_process_id("node-1"), 20, "exit of node-1 without its mount")
    wait_for_state(cluster, "node-8", ["active"])
    if not IS_CONTROL:
        wait_until(lambda: cluster.run_cli("nodes", "retire", "node-1").returncode == 0, 20, "retirement of node-1")
    cluster.start_processes("node-1")
    time.sleep(3)

    cluster.kill_processes("node-2")
    wait_until(lambda: any(data_directory.glob("replicas/*.manifest")), 30)
    log_events(cluster, 4)
    file_count, state = len(list(data_directory.glob("replicas/*"))), get_node(cluster, "node-1").get("state")
exit_with_result(file_count == 0, "file_count=0 on the parent file system", f"file_count={file_count}, state={state}")
