"""A restored snapshot of etcd overwrites the nodes' newer group configuration, so a cancelled drain empties the group.

A snapshot is taken during a drain, which is then cancelled. After a power loss, the snapshot is restored. The head-ends
start one after the other, and then the nodes.
Expected: as after a start with an empty etcd, the group is not draining and keeps its titles.
--control: etcd starts empty instead.
"""
import shutil
import time

from catalog_support import list_draining_groups, restore_snapshot_data
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

NODES = [f"node-{index}" for index in range(16)]

with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    time.sleep(5)
    cluster.run_cli("groups", "drain", 1, check=True)
    cluster.save_etcd_snapshot()
    cluster.run_cli("groups", "drain", 1, "--cancel", check=True)
    time.sleep(2)
    for title in "abcd":
        cluster.ingest_title(title, film)
    time.sleep(2)
    expected_counts = cluster.count_replicas()
    cluster.kill_processes("etcd-0", "headend-0", "headend-1", *NODES)
    if IS_CONTROL:
        shutil.rmtree(cluster.directory / "data/etcd-0")
    else:
        restore_snapshot_data(cluster)
    for names in (["etcd-0", "headend-0"], ["headend-1"], NODES):
        cluster.start_processes(*names)
        time.sleep(8)
    cluster.run_cli("catalog", "restore", check=True)
    time.sleep(5)
    draining_groups, replica_counts = list_draining_groups(cluster), cluster.count_replicas()
exit_with_result(
    not draining_groups and replica_counts == expected_counts,
    f"draining_groups=[] replica_counts={expected_counts}",
    f"draining_groups={draining_groups} replica_counts={replica_counts}",
)
