"""All 225 viewers of a group lose their network at once, as in an outage of the site's uplink. No node has a fault.

Expected: the group admits a new viewer every 0.5 s during the outage, and its status lists no two faulty slots.
--control: no viewer loses its network.
"""
import time

from delivery_support import TimedPlayer, ViewerNetwork, encode_constant_rate_film
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_result,
    format_response,
)

VIEWER_COUNT, OUTAGE_COUNT, DURATION_S = 225, 3, 1200

enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", encode_constant_rate_film(cluster, "film.mp4", DURATION_S, 0.3, gop_s=2))
    affected_path, players = network.add_path(), []
    for index in range(VIEWER_COUNT):
        players.append(TimedPlayer(cluster, "film", "--from", index * 37 % 900, group_id=affected_path))
        players[-1].wait_for_event("admitted")
    time.sleep(10)
    refusals, max_faulty_count, request_count = [], 0, 0
    for _ in range(OUTAGE_COUNT):
        if not IS_CONTROL:
            network.set_blocked(affected_path, True)
        for index in range(16):
            time.sleep(0.5)
            max_faulty_count = max(max_faulty_count, len(cluster.get_status()["groups"][0]["faulty_slots"]))
            status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": index * 50})
            request_count += 1
            if status != 200:
                refusals.append(format_response(status, content))
        if refusals:
            break
        if not IS_CONTROL:
            network.set_blocked(affected_path, False)
        time.sleep(15)
exit_with_result(
    not refusals and max_faulty_count < 2,
    "no refusal and no two faulty slots",
    f"{len(refusals)} refusals of {request_count} requests, max_faulty_count={max_faulty_count} {refusals[:1]}",
)
