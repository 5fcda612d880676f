"""`groups rebalance --wait` neither returns nor fails while one node is dead, although the groups are balanced.

Two groups hold equal amounts. One node dies, and there is no spare.
Expected: the command ends, with "balanced" or with an error that names the node.
--control: no node dies.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    for title in "abcd":
        cluster.ingest_title(title, film)
    check_setup(cluster.count_replicas() == {0: 2, 1: 2}, "the groups are not balanced")
    if not IS_CONTROL:
        cluster.kill_processes("node-3")
    time.sleep(3)
    result = cluster.run_cli("groups", "rebalance", "--wait", timeout_s=60)
exit_with_result(result.returncode != 124, "an exit within 60 s", result.stdout + result.stderr)
