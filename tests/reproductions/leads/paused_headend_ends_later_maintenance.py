"""A head-end that wakes from a pause ends a later maintenance period, so two nodes of a group "may be stopped" at once.

Trigger: one head-end is paused. `nodes maintenance node-1 --end` fails over from it and exits 0. node-1 then gets a new
maintenance period, and the head-end wakes.
Expected: node-1 stays in maintenance, so that of node-2 is refused.
--control: the head-end wakes before the new period.
"""
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from storage_support import get_node

with LocalCluster("--headends", 2, "--gateways", 0) as cluster:
    paused_name = f"headend-{1 - int(cluster.get_status()['groups'][0]['owner'][-1])}"
    cluster.signal_process(paused_name, signal.SIGSTOP)
    for _ in range(10):  # Each command starts at a random head-end.
        cluster.run_cli("nodes", "maintenance", "node-1", "--end", check=True)
    if IS_CONTROL:
        cluster.signal_process(paused_name, signal.SIGCONT)
        time.sleep(4)
    cluster.run_cli("nodes", "maintenance", "node-1", check=True)
    cluster.signal_process(paused_name, signal.SIGCONT)
    time.sleep(4)
    remaining_s = get_node(cluster, "node-1")["maintenance_remaining_s"]
    result = cluster.run_cli("nodes", "maintenance", "node-2")
exit_with_result(
    result.returncode == 1, "a refusal", f"remaining_s={remaining_s} for node-1, and {result.stdout + result.stderr}"
)
