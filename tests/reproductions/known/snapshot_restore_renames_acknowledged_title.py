"""An acknowledged title loses its name to a later ingest without --replace, and that name then returns the other
content.

The first ingest runs while group 0 is down. Then group 1 goes down, etcd is restored from an earlier snapshot, group 0
returns, and the second ingest runs. Finally group 1 returns.
Expected: the second ingest fails, and the name exports the first film.
--control: etcd keeps its data.
"""
import time

from catalog_support import restore_snapshot_data
from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    films = [cluster.generate_film(f"{seed}.mp4", 10, 0.2, seed) for seed in (1, 2)]
    group_nodes = [cluster.list_group_nodes(group) for group in range(2)]
    cluster.wait_for_catalog()
    cluster.kill_processes(*group_nodes[0])
    time.sleep(4)
    cluster.save_etcd_snapshot()
    cluster.ingest_title("film", films[0])
    cluster.kill_processes("headend-0", "etcd-0", *group_nodes[1])
    if not IS_CONTROL:
        restore_snapshot_data(cluster)
    cluster.start_processes("etcd-0", "headend-0", *group_nodes[0])
    time.sleep(10)
    exit_status = cluster.run_cli("ingest", films[1], "--title", "film").returncode
    cluster.start_processes(*group_nodes[1])
    cluster.wait_for_redundancy(2)
    time.sleep(10)
    cluster.wait_for_catalog()
    titles, digest = cluster.list_titles(), cluster.export_sha256("film")
    content = dict(zip(map(compute_sha256, films), ("the first film", "the second film"))).get(digest, digest)
exit_with_result(
    exit_status != 0 and content == "the first film",
    "a failed second ingest, and the first film",
    f"exit_status={exit_status}, titles={titles}, and {content}",
)
