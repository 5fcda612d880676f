"""A healthy group that no head-end can connect to is abandoned, although its nodes or the operator show that it runs.

Trigger: the head-end cannot connect to any node of a group, which still register with it, and the API is asked to
abandon the group. Then they cannot connect to the head-end either, and `groups abandon` runs on a machine that
reaches them. Needs root.
Expected: both requests are refused, and the title exports after the partition.
--control: the head-end reaches one node.
"""
import time

from leads_support import drop_headend_packets, get_port, restart_headends_with_group_ids
from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, enter_private_namespaces, exit_with_result
from local_cluster import run_command

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    [group] = cluster.list_replica_groups("film")
    restart_headends_with_group_ids(cluster, 2)
    drop_headend_packets(cluster, 0, cluster.list_group_nodes(group)[IS_CONTROL:])
    time.sleep(9)
    api_status, _ = cluster.call_api("POST", f"/v1/groups/{group}/abandon")
    # The nodes have this script's group id, unlike the head-end, which also calls its own port.
    run_command("nft", f"add rule ip faults output meta skgid 0 tcp dport {get_port(cluster, 'headend-0')} drop")
    time.sleep(5)
    result = cluster.run_cli("groups", "abandon", group, "--accept-data-loss")
    run_command("nft", "flush chain ip faults output")
    time.sleep(4)
    sha256 = cluster.export_sha256("film")
exit_with_result(
    api_status != 200 and "reach the others" in result.stderr and sha256 == expected_sha256,
    "two refusals and an exact export",
    f"{api_status}, {result.stdout + result.stderr} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
