"""A revoked link starts playbacks while two nodes of the oldest group are down, although that group is available.

A second group was added after the revocation. Six of the oldest group's eight nodes answer, which docs/accounts.md
calls available, and account lists succeed.
Expected: the link gets HTTP 403.
--control: one node is down.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, send_request

with LocalCluster("--spares", 8) as cluster:
    film = cluster.generate_film("film.mp4", 20, 0.3, 1)
    cluster.ingest_title("old", film)
    link = cluster.call_api("POST", "/v1/urls", {"all_titles": True})[1]
    check_setup(cluster.call_api("DELETE", "/v1/urls/" + link["link_id"])[0] == 200, "the revocation failed")
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.ingest_title("new", film)
    cluster.kill_processes(*cluster.list_group_nodes(0)[: 1 if IS_CONTROL else 2])
    time.sleep(4)
    check_setup(cluster.call_api("GET", "/v1/accounts/customer/positions")[0] == 200, "group 0 is unavailable")
    response = send_request(cluster.gateway_address, "POST", link["link_path"] + "playbacks", {"title": "new"})
exit_with_result(response[0] == 403, "HTTP 403", format_response(*response))
