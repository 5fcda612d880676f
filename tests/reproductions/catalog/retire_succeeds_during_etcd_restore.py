"""After a wipe of etcd, `nodes retire` succeeds for a disk that its group still needs.

An operator replaces a node and repeats `nodes retire`, because docs/runbooks.md says to keep the old disk until that
succeeds. etcd is wiped during the rebuild.
Expected: the command is refused until the rebuild is complete.
--control: etcd is restarted with its data instead.
"""

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, wait_until

OLD_NODE = "node-3"


def try_retirement(cluster):
    return cluster.run_cli("nodes", "retire", OLD_NODE).returncode == 0


with LocalCluster("--gateways", 0, "--link-mbit", 1) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 600, 1, 1))
    cluster.run_cli("nodes", "replace", OLD_NODE, check=True)
    check_setup(not try_retirement(cluster), "the retirement succeeded before the wipe")
    for _ in range(3):
        if IS_CONTROL:
            cluster.kill_processes("etcd-0")
            cluster.start_processes("etcd-0")
        else:
            cluster.wipe_etcd()
        if is_retired := bool(wait_until(lambda: try_retirement(cluster), 8)):
            break
    cluster.wait_for_catalog()
    [group] = cluster.get_status()["groups"]
    log_message(f"redundancy={group['redundancy']} is_old_node_running={bool(cluster.get_process_id(OLD_NODE))}")
    check_setup(group["redundancy"] != "full", "the rebuild ended too early")
exit_with_result(not is_retired, "is_retired=False during the rebuild", f"is_retired={is_retired}")
