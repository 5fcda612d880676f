"""`groups drain --wait` neither ends nor names a cause while the only other group has a dead node and no spare.

Expected: the command exits within 40 s, as `groups rebalance --wait` does after 30 s.
--control: no node is dead.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    [group] = cluster.list_replica_groups("film")
    if not IS_CONTROL:
        cluster.kill_processes(cluster.list_group_nodes(1 - group)[0])
        time.sleep(2)
    result = cluster.run_cli("groups", "drain", group, "--wait", timeout_s=40)
exit_with_result(result.returncode in (0, 1), "an exit within 40 s", result.stdout + result.stderr)
