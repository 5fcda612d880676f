"""After a loss of etcd, a healthy group that only the nodes of another group can talk to is abandoned.

Only the stamp on the other nodes then has addresses of the group.
Trigger: the head-end and a group cannot connect to each other, and etcd is wiped. Needs root.
Expected: the request is refused.
--control: etcd keeps its data.
"""
import time

from leads_support import ISOLATED_GROUP_ID, drop_headend_packets, get_port, restart_headends_with_group_ids
from leads_support import restart_nodes_with_group_id
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, run_command

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    restart_nodes_with_group_id(cluster, cluster.list_group_nodes(1))
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, cluster.list_group_nodes(1))
    rule = f"add rule ip faults output meta skgid {ISOLATED_GROUP_ID} tcp dport {get_port(cluster, 'headend-0')} drop"
    run_command("nft", rule)
    if not IS_CONTROL:
        cluster.wipe_etcd()
    time.sleep(12)
    status, content = cluster.call_api("POST", "/v1/groups/1/abandon")
exit_with_result(status != 200, "a refusal", f"{status} {content}")
