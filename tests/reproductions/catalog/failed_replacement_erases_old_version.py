"""A replacement that fails, followed by the abandonment of its group, erases the old version from a healthy group.

Version 1 is in group 0. `ingest --replace` uploads to group 1, whose nodes die just before the publish request reaches
the head-end; a proxy fixes that order. The command exits 1, and the operator abandons group 1.
Expected: version 1, the only acknowledged one, is exported, because "titles with a replica in another group stay".
--control: the nodes die before the upload, and the client is killed.
"""
import time

from catalog_support import spawn_cli_through_proxy
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    compute_sha256,
    exit_with_result,
    log_message,
    wait_until,
)

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    old_film, new_film = (cluster.generate_film(f"film-{seed}.ts", 20, 0.3, seed) for seed in (1, 2))
    cluster.ingest_title("film", old_film)
    check_setup(cluster.list_replica_groups("film") == [0], "the first title is not in group 0")
    lost_nodes = cluster.list_group_nodes(1)

    def kill_group_at_trigger(data):
        if (b'"ingest_id"' if IS_CONTROL else b"/publish") in data and lost_nodes:
            cluster.kill_processes(*lost_nodes)
            lost_nodes.clear()
            if IS_CONTROL:
                ingest.kill()
        return True

    ingest = spawn_cli_through_proxy(cluster, kill_group_at_trigger, "ingest", new_film, "--title", "film", "--replace")
    acknowledged_film = new_film if ingest.wait(180) == 0 else old_film
    check_setup(not lost_nodes, "the proxy saw no trigger")
    log_message("exit status of the replacement:", ingest.returncode)
    wait_until(lambda: cluster.run_cli("groups", "abandon", 1, "--accept-data-loss").returncode == 0, 40, "abandonment")
    time.sleep(8)
    digest = cluster.export_sha256("film")
    is_exact = digest == compute_sha256(acknowledged_film)
    replica_counts = cluster.count_replicas()
exit_with_result(is_exact, "is_exact=True", f"is_exact={is_exact} ({digest}) replica_counts={replica_counts}")
