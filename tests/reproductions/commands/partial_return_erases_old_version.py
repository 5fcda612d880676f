"""A replacement that failed erases the old version from a healthy group once a part of its own group returns.

Version 1 is in group 0. `ingest --replace` uploads to group 1, whose nodes die just before the publish request reaches
the head-end; a proxy fixes that order. The command hangs, and the operator interrupts it. Six nodes of group 1 return
and two do not, so version 2 is unreadable, and the operator abandons group 1.
Expected: version 1, the only acknowledged one, is exported. docs/catalog.md: "If that group had the only replica of a
replacement that was not acknowledged, the previous version is current again."
--control: no node of group 1 returns.
"""
import signal
import time

from catalog_support import spawn_cli_through_proxy
from local_cluster import IS_CONTROL, LocalCluster, check_setup, compute_sha256, exit_with_result, log_message
from local_cluster import wait_until

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    old_film, new_film = (cluster.generate_film(f"film-{seed}.ts", 20, 0.3, seed) for seed in (1, 2))
    cluster.ingest_title("film", old_film)
    check_setup(cluster.list_replica_groups("film") == [0], "the first title is not in group 0")
    node_names, killed_names = cluster.list_group_nodes(1), []

    def kill_group_at_publish(data):
        if b"/publish" in data and not killed_names:
            cluster.kill_processes(*node_names)
            killed_names.extend(node_names)
        return True

    ingest = spawn_cli_through_proxy(cluster, kill_group_at_publish, "ingest", new_film, "--title", "film", "--replace")
    wait_until(lambda: killed_names, 30, "publish request")
    time.sleep(5)
    ingest.send_signal(signal.SIGINT)
    check_setup(ingest.wait(30) != 0, "the replacement was acknowledged")
    log_message(f"the replacement exited with status {ingest.returncode}; replica_counts={cluster.count_replicas()}")
    if not IS_CONTROL:
        cluster.start_processes(*node_names[:6])
    time.sleep(8)
    log_message("replica_counts before the abandonment:", cluster.count_replicas())
    abandonment = ["groups", "abandon", 1, "--accept-data-loss"]
    wait_until(lambda: cluster.run_cli(*abandonment).returncode == 0, 40, "abandonment")
    time.sleep(5)
    digest = cluster.export_sha256("film")
    is_exact = digest == compute_sha256(old_film)
    replica_counts = cluster.count_replicas()
exit_with_result(is_exact, "is_exact=True", f"is_exact={is_exact} ({digest}) replica_counts={replica_counts}")
