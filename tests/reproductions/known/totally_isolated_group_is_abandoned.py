"""A healthy group that exchanges no packet with the rest of the cluster is abandoned, as if it had been destroyed.

Trigger: the group's nodes reach only each other, and nothing else reaches them. Needs root.
Expected: the request is refused.
--control: the nodes of the other group reach them.
"""
import time

from leads_support import ISOLATED_GROUP_ID, drop_headend_packets, get_port, restart_headends_with_group_ids
from leads_support import restart_nodes_with_group_id
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    node_names = cluster.list_group_nodes(1)
    restart_nodes_with_group_id(cluster, node_names)
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, node_names)
    rule = "add rule ip faults output meta skgid {} tcp dport {{ {} }} drop"
    run_command("nft", rule.format(ISOLATED_GROUP_ID, get_port(cluster, "headend-0")))
    if not IS_CONTROL:
        run_command("nft", rule.format(0, ", ".join(get_port(cluster, name) for name in node_names)))
    time.sleep(9)
    status, content = cluster.call_api("POST", "/v1/groups/1/abandon")
exit_with_result(status != 200, "a refusal", f"{status} {content}")
