"""`groups remove` neither ends nor names a cause if a power loss has left one node of the drained group of four dead.

Expected: the command exits within 35 s.
--control: the node dies without a restart of the others.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    names = cluster.list_group_nodes(1)
    cluster.kill_processes(*names[: 1 if IS_CONTROL else 4])
    if not IS_CONTROL:
        cluster.start_processes(*names[1:])
    time.sleep(3)
    result = cluster.run_cli("groups", "remove", 1, timeout_s=35)
exit_with_result(result.returncode in (0, 1), "an exit within 35 s", result.stdout + result.stderr)
