"""The restore of an etcd snapshot that was taken during a drain destroys acknowledged titles.

One node of the target group is down during the restore. `catalog restore` runs 10 s
after the head-end starts; without that delay, it races with the deletion.
Expected: every title is exported exactly once all nodes run and `catalog restore` has succeeded.
--control: the snapshot is taken after the drain.
"""
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    compute_sha256,
    exit_with_result,
    log_message,
    wait_until,
)

TITLES = [f"title-{index}" for index in range(4)]


def find_lost_titles(cluster, film):
    exports = {title: cluster.export_sha256(title) for title in TITLES}
    return {title: result for title, result in exports.items() if result != compute_sha256(film)}


def save_snapshot_during_drain(cluster):
    initial_count = sum(cluster.list_replica_groups(title) == [0] for title in TITLES)
    wait_until(lambda: sum(cluster.count_replicas().values()) == len(TITLES), 30, "one replica for each title")
    cluster.run_cli("groups", "drain", 1, check=True)
    wait_until(lambda: cluster.count_replicas()[0] > initial_count, 30, "start of a copy", 0.02)
    cluster.save_etcd_snapshot()
    log_message("replica groups after the snapshot:", {title: cluster.list_replica_groups(title) for title in TITLES})
    wait_until(lambda: cluster.count_replicas()[1] == 0, 90, "end of the drain")


def restore_snapshot(cluster):
    stopped_nodes = cluster.list_group_nodes(0)[:1]
    cluster.kill_processes(*stopped_nodes)
    result = cluster.restore_etcd_snapshot(delay_s=10)
    log_message("catalog restore:", result.returncode, result.stdout.strip(), result.stderr.strip())
    time.sleep(3)
    cluster.start_processes(*stopped_nodes)
    cluster.wait_for_redundancy(2)
    cluster.wait_for_catalog()
    if result.returncode:
        cluster.run_cli("catalog", "restore")
    time.sleep(3)


with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0, "--link-mbit", 20) as cluster:
    film = cluster.generate_film("film.ts", 40, 4, 1)
    for title in TITLES:
        cluster.ingest_title(title, film)
    save_snapshot_during_drain(cluster)
    check_setup(not find_lost_titles(cluster, film), "an export differs from its source before the restore")
    if IS_CONTROL:
        cluster.save_etcd_snapshot()
    restore_snapshot(cluster)
    lost_titles = find_lost_titles(cluster, film)
exit_with_result(not lost_titles, "lost_titles={}", f"lost_titles={lost_titles}")
