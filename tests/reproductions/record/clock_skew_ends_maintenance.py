"""A maintenance period must last for its duration on every head-end.

headend-0, whose clock is 15 min behind, grants node-0 a maintenance period of 600 s, and dies. headend-1 takes over.
Expected: headend-1 refuses a maintenance period for node-1 with 409, and gives the stopped node-0's slot to no spare.
--control: the clocks agree.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from record_support import call_headend, call_required_headend, start_with_clock_offset


def wait_for_owner(cluster, name):
    wait_until(
        lambda: [(group["owner"], group["is_admitting"]) for group in cluster.get_status()["groups"]] == [(name, True)],
        20,
        f"owner={name}",
    )


options = ["--headends", 2, "--group-size", 4, "--spares", 1, "--gateways", 0, "--set", "headend.spare_delay_s=3"]
with LocalCluster(*options) as cluster:
    first_node, second_node = cluster.list_group_nodes(0)[:2]
    cluster.kill_processes("headend-0", "headend-1")
    start_with_clock_offset(cluster, 0 if IS_CONTROL else -900, "headend-0")
    wait_for_owner(cluster, "headend-0")
    cluster.wait_for_redundancy(1)
    call_required_headend(cluster, 0, "PUT", f"/v1/nodes/{first_node}/maintenance", {"duration_s": 600})
    cluster.start_processes("headend-1")
    cluster.kill_processes("headend-0")
    wait_for_owner(cluster, "headend-1")
    status, _ = call_headend(cluster, 1, "PUT", f"/v1/nodes/{second_node}/maintenance", {"duration_s": 600})
    cluster.kill_processes(first_node)
    time.sleep(7)
    has_slot = any(node["name"] == first_node and node["slot"] is not None for node in cluster.get_status()["nodes"])
exit_with_result(status == 409 and has_slot, "HTTP 409 and has_slot=True", f"HTTP {status} and has_slot={has_slot}")
