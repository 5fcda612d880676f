"""An owner that reaches five of eight nodes keeps its group, which then resumes no one, beside a head-end that reaches
all.

Trigger: the owner's packets to three nodes are dropped. All nodes are healthy and reach each other. Needs root.
Expected: "A head-end cannot reach a group: One that can takes the group" in about 4 s, so a resume and an admission
through the other head-end succeed within 40 s.
--control: its packets to four nodes are dropped.
--two: its packets to two nodes are dropped.
"""
import sys
import time

from leads_support import drop_headend_packets, restart_headends_with_group_ids
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_responses,
    log_message,
    send_request,
    wait_until,
)

enter_private_namespaces()
with LocalCluster("--headends", 2, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.3, 1))
    restart_headends_with_group_ids(cluster, 1)
    stream_id = wait_until(
        lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[1].get("stream_id"), 20, "stream"
    )
    owner_index = int(cluster.get_status()["groups"][0]["owner"][-1])
    node_count = 4 if IS_CONTROL else 2 if "--two" in sys.argv else 3
    drop_headend_packets(cluster, owner_index, cluster.list_group_nodes(0)[:node_count])
    time.sleep(5)
    address, responses = cluster.headend_addresses[1 - owner_index], {}

    def attempt_requests():
        responses["resume"] = send_request(address, "POST", f"/v1/streams/{stream_id}/resume", {}, cluster.token)
        responses["admission"] = send_request(address, "POST", "/v1/streams", {"title": "film"}, cluster.token)
        return all(status == 200 for status, _ in responses.values())

    wait_until(attempt_requests, 40, interval_s=1)
    [group] = send_request(address, "GET", "/v1/status", None, cluster.token)[1]["groups"]
    log_message(f"first owner=headend-{owner_index} owner={group['owner']} redundancy={group['redundancy']}")
exit_with_responses(responses, "HTTP 200 for both within 40 s")
