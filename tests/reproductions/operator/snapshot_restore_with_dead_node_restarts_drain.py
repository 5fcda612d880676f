"""A node that dies during an outage of etcd makes a restored snapshot's group record replace the nodes' newer one.

Trigger: a snapshot is saved during a drain, which is then cancelled. etcd fails, a node of that group dies, and etcd is
restored from the snapshot while the head-end runs.
Expected: the group is restored "with its drain flag" from the nodes, so the drain stays cancelled.
--control: no node dies.
"""
import time

from catalog_support import list_draining_groups, restore_snapshot_data
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result
from storage_support import log_events

with LocalCluster("--groups", 2, "--group-size", 4, "--gateways", 0, "--set", "headend.spare_delay_s=3") as cluster:
    cluster.run_cli("groups", "drain", 1, check=True)
    cluster.save_etcd_snapshot()
    cluster.run_cli("groups", "drain", 1, "--cancel", check=True)
    film = cluster.generate_film("film.mp4", 10, 0.2, 1)
    for title in "abcd":
        cluster.ingest_title(title, film)
    check_setup(cluster.count_replicas()[1] > 0, "group 1 has no title")
    node_name = cluster.list_group_nodes(1)[1]
    time.sleep(1)
    cluster.kill_processes("etcd-0", *([] if IS_CONTROL else [node_name]))
    time.sleep(5)
    restore_snapshot_data(cluster)
    cluster.start_processes("etcd-0")
    cluster.run_cli("catalog", "restore", check=True)
    time.sleep(8)
    log_events(cluster, 8)
    draining_groups, replica_counts = list_draining_groups(cluster), cluster.count_replicas()
exit_with_result(
    not draining_groups, "no draining group", f"draining_groups={draining_groups} replica_counts={replica_counts}"
)
