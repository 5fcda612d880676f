"""`max_streams` revokes the newer stream if only a group that is down knows that the start clock was ahead.

The head-end's clock is 60 s ahead while a customer starts a film in one group. The head-end restarts with the right
clock while that group is down, and the customer starts a film in the other. The first group then returns.
Expected: the older stream is revoked, and the newer one plays.
--control: the clock is right throughout.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from record_support import start_with_clock_offset

from tests.support.subscription import use_grant


def admit_stream(cluster, title):
    request = {"title": title, "account": "customer", "max_streams": 1}

    def request_grant():
        status, grant = cluster.call_api("POST", "/v1/streams", request)
        return status == 200 and grant

    return use_grant(wait_until(request_grant, 30, "admission", 1))


def list_states(cluster, stream_ids):
    return [cluster.call_api("GET", f"/v1/streams/{stream_id}")[1].get("state") for stream_id in stream_ids]


with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    for seed, title in enumerate(["first", "second"]):
        cluster.ingest_title(title, cluster.generate_film(f"{title}.mp4", 20, 0.1, seed + 1))
    [first_group] = cluster.list_replica_groups("first")
    check_setup(first_group not in cluster.list_replica_groups("second"), "the titles are in one group")
    late_nodes = cluster.list_group_nodes(first_group)
    cluster.kill_processes("headend-0")
    start_with_clock_offset(cluster, 0 if IS_CONTROL else 60, "headend-0")
    stream_ids = [admit_stream(cluster, "first")]
    time.sleep(1)
    cluster.kill_processes("headend-0", *late_nodes)
    cluster.start_processes("headend-0")
    stream_ids.append(admit_stream(cluster, "second"))
    cluster.start_processes(*late_nodes)
    wait_until(lambda: "revoked" in list_states(cluster, stream_ids), 25, interval_s=0.5)
    states = list_states(cluster, stream_ids)
exit_with_result(states == ["revoked", "playing"], "older and newer stream ['revoked', 'playing']", states)
