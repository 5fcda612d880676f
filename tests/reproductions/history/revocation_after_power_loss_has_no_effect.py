"""A revocation that follows a power loss is acknowledged, but its URLs work, and no repetition revokes them.

All processes are killed and started again, except one node. A link and an account are revoked. The last node then
starts, and with full redundancy both revocations are repeated until they succeed.
Expected: both links get HTTP 403.
--control: the first revocations are omitted.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, send_request, wait_until


def open_links(cluster, links):
    return {name: send_request(cluster.gateway_address, "GET", link["hls_path"])[0] for name, link in links.items()}


with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.3, 1))
    links = {
        "revoked link": cluster.call_api("POST", "/v1/urls", {"title": "film"})[1],
        "link of revoked account": cluster.call_api("POST", "/v1/urls", {"title": "film", "account": "customer"})[1],
    }
    paths = ["/v1/urls/" + links["revoked link"]["link_id"], "/v1/accounts/customer/streams"]
    names = ["etcd-0", "headend-0", "gateway-0", *cluster.list_group_nodes(0)]
    cluster.kill_processes(*names)
    cluster.start_processes(*names[:-1])
    wait_until(lambda: any(group["is_admitting"] for group in cluster.get_status()["groups"]), 30, "admission")
    if not IS_CONTROL:
        log_message("first revocations:", [cluster.call_api("DELETE", path)[0] for path in paths])
        log_message("links:", open_links(cluster, links))
    cluster.start_processes(names[-1])
    cluster.wait_for_redundancy(1)
    time.sleep(2)
    for path in paths:
        wait_until(lambda: cluster.call_api("DELETE", path)[0] == 200, 30, f"success of DELETE {path}")
    statuses = open_links(cluster, links)
exit_with_result(set(statuses.values()) == {403}, "HTTP 403 for both links", statuses)
