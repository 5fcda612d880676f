"""Two head-ends that reach etcd and every node, but not each other, each refuse the other's groups indefinitely.

Trigger: packets between the head-ends' RPC ports are dropped. Each owns one of two groups. Needs root.
Expected: "Any head-end answers any call", and a head-end that can reach a group takes it. Within 30 s, at least one
head-end completes an account's revocation, and at least one resumes a stream whose title has moved to the other group.
--control: no packet is dropped.
"""
import time

from history_support import find_distinct_owners
from leads_support import drop_headend_packets, restart_headends_with_group_ids
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    Playback,
    enter_private_namespaces,
    exit_with_responses,
    log_message,
    send_request,
    wait_until,
)

enter_private_namespaces()
with LocalCluster("--headends", 2, "--groups", 2, "--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.3, 1))
    stream_id = Playback(cluster, "film").report_position(10, "stopped")
    cluster.run_cli("groups", "drain", *cluster.list_replica_groups("film"), "--wait", check=True)
    restart_headends_with_group_ids(cluster, 2)
    wait_until(lambda: find_distinct_owners(cluster), 60, "distinct owners")
    if not IS_CONTROL:
        for index in (0, 1):
            drop_headend_packets(cluster, index, [f"headend-{1 - index}"])
    time.sleep(10)
    requests = {
        "resume": ("POST", f"/v1/streams/{stream_id}/resume", {}),
        "revocation": ("DELETE", "/v1/accounts/customer/streams", None),
    }
    responses = dict.fromkeys(requests, (0, {}))

    def attempt_requests():
        for address in cluster.headend_addresses:
            for name, request in requests.items():
                if responses[name][0] != 200:
                    responses[name] = send_request(address, *request, cluster.token)
        return all(status == 200 for status, _ in responses.values())

    wait_until(attempt_requests, 30, interval_s=1)
    log_message("head-ends:", [(entry["name"], entry["state"]) for entry in cluster.get_status()["headends"]])
exit_with_responses(responses, "HTTP 200 for both from at least one head-end")
