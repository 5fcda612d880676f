"""Revoked links work again after the only group with the revocations is abandoned.

Trigger: a link and an account are revoked. The only group is lost and abandoned, and a new one gets the title.
Expected: both links get 403, and links that are signed afterwards start playbacks.
--control: the new group is formed, and has copied the revocations, before the loss.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request, wait_until
from streams_support import call_required_api, sign_link

with LocalCluster("--group-size", 3, "--spares", 3) as cluster:

    def start_playback(link):
        path = link["link_path"] + "playbacks"
        return send_request(cluster.gateway_address, "POST", path, {"title": "film"}, timeout_s=20)[0]

    film = cluster.generate_film("film.mp4", 10, 0.2, 1)
    cluster.ingest_title("film", film)
    revoked_links = [sign_link(cluster), sign_link(cluster, title="film", account="customer")]
    call_required_api(cluster, "DELETE", f"/v1/urls/{revoked_links[0]['link_id']}")
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    if IS_CONTROL:
        cluster.run_cli("groups", "add", check=True)
        time.sleep(4)
    cluster.kill_processes(*cluster.list_group_nodes(0))
    wait_until(lambda: cluster.call_api("POST", "/v1/groups/0/abandon")[0] == 200, 30, "abandonment", 1)
    wait_until(lambda: cluster.call_api("POST", "/v1/groups", {"count": 1})[0] == 200, 30, "a new group", 1)
    cluster.wait_for_redundancy(1)
    cluster.ingest_title("film", film)
    wait_until(lambda: start_playback(revoked_links[0]) != 503, 20, "an answer")
    new_links = [sign_link(cluster), sign_link(cluster, title="film", account="customer")]
    statuses = [start_playback(link) for link in revoked_links + new_links]
    call_required_api(cluster, "DELETE", "/v1/accounts/customer/streams")
    statuses.append(start_playback(new_links[1]))
expected_statuses = [403, 403, 200, 200, 403]
exit_with_result(statuses == expected_statuses, f"statuses={expected_statuses}", f"statuses={statuses}")
