"""A healthy group that only the nodes of another group can talk to is abandoned.

Trigger: the head-end and a group cannot connect to each other, and the client asks none of its nodes. Needs root.
Expected: the request is refused.
--control: the group's nodes can connect to the head-end.
"""
import time

from leads_support import drop_headend_packets, get_port, restart_headends_with_group_ids
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, cluster.list_group_nodes(1))
    if not IS_CONTROL:
        run_command("nft", f"add rule ip faults output meta skgid 0 tcp dport {get_port(cluster, 'headend-0')} drop")
    time.sleep(9)
    status, content = cluster.call_api("POST", "/v1/groups/1/abandon")
exit_with_result(status != 200, "a refusal", f"{status} {content}")
