"""A head-end with a partial view abandons a group that is healthy and has a working owner, which destroys its titles.

Trigger: a head-end that owns nothing cannot reach the owner and two nodes (one rack), but reaches etcd. `groups
abandon` of that group goes to it, because of a wrong index or because its own status says `unavailable`. Needs root.
Expected: the request is refused ("its titles are readable"), and the title exports after the partition.
--control: no packet is dropped.
"""
import time

from history_support import find_distinct_owners
from leads_support import drop_headend_packets, restart_headends_with_group_ids
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    compute_sha256,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    run_command,
    send_request,
    wait_until,
)

enter_private_namespaces()
with LocalCluster("--headends", 3, "--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    [group] = cluster.list_replica_groups("film")
    restart_headends_with_group_ids(cluster, 2)
    time.sleep(12)
    owners = wait_until(lambda: find_distinct_owners(cluster), 60, "distinct owners")
    [index] = [index for index in range(3) if f"headend-{index}" not in owners.values()]
    if not IS_CONTROL:
        drop_headend_packets(cluster, index, [owners[group], *cluster.list_group_nodes(group)[:2]])
    time.sleep(5)
    statuses = [
        send_request(address, "GET", "/v1/status", None, cluster.token)[1] for address in cluster.headend_addresses
    ]
    log_message("redundancy on each head-end:", [status["groups"][group]["redundancy"] for status in statuses])
    url = f"http://{cluster.headend_addresses[index]}"
    result = cluster.run_cli("--headend", url, "groups", "abandon", group, "--accept-data-loss")
    run_command("nft", "flush chain ip faults output")
    time.sleep(8)
    sha256 = cluster.export_sha256("film")
exit_with_result(
    sha256 == expected_sha256,
    "a refusal and an exact export",
    f"{result.stdout + result.stderr} and {'an exact export' if sha256 == expected_sha256 else sha256}",
)
