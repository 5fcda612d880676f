"""A restore of an etcd snapshot gives the slot of a node in maintenance to a spare.

Trigger: a node has been stopped under `nodes maintenance` for longer than `spare_delay_s`. etcd is restored from an
earlier snapshot while the head-end runs.
Expected: the node keeps its slot and its maintenance period, as it does after a wipe ("A snapshot is equally safe").
--control: etcd is wiped instead.
"""
import time

from catalog_support import restore_snapshot_data
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result
from storage_support import get_node, log_events

with LocalCluster("--group-size", 4, "--gateways", 0, "--set", "headend.spare_delay_s=3") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    cluster.save_etcd_snapshot()
    cluster.run_cli("nodes", "maintenance", "node-1", check=True)
    cluster.kill_processes("node-1")
    time.sleep(6)
    check_setup(get_node(cluster, "node-1")["slot"] == 1, "node-1 lost its slot before the restore")
    for _ in range(3):
        if IS_CONTROL:
            cluster.wipe_etcd()
        else:
            cluster.kill_processes("etcd-0")
            restore_snapshot_data(cluster)
            cluster.start_processes("etcd-0")
        cluster.run_cli("catalog", "restore", check=True)
        time.sleep(4)
        [holder] = [node["name"] for node in cluster.get_status()["nodes"] if node["slot"] == 1]
        if holder != "node-1":
            break
    log_events(cluster, 8)
exit_with_result(holder == "node-1", "holder=node-1", f"holder={holder}")
