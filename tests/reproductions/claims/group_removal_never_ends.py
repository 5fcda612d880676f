"""`groups remove` neither ends nor names a cause while the drained group has no read quorum (regression).

Trigger: two nodes of a drained group of three are stopped before the removal.
Expected: the command exits within 45 s. Before b02a7a9 it exited 1 after 15 s.
--control: only one node is stopped.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    cluster.kill_processes(*cluster.list_group_nodes(1)[: 1 if IS_CONTROL else 2])
    time.sleep(3)
    result = cluster.run_cli("groups", "remove", 1, timeout_s=45)
exit_with_result(result.returncode in (0, 1), "an exit within 45 s", result.stdout + result.stderr)
