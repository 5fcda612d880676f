"""An admitted viewer of a 20 Mbit/s title sends each node one schedule whose playhead is far ahead of its next unit.

The links have 100 Mbit/s. Twelve other viewers use under a tenth of the group's capacity, and no node has a fault.
Expected: the other viewers do not stall.
--control: the playhead is at the viewer's next unit.
"""
import os
import select
import socket
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, encode_viewer_frame, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result, log_message

BITRATE_MBIT, DURATION_S = int(os.environ.get("BITRATE_MBIT", 20)), 140
GENERATION_FIELD, STATE_FIELD, PLAYHEAD_US_FIELD, PLAYING = 1, 6, 7, 1

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--spares", 0, "--link-mbit", 100, "--group-size", 4) as cluster:
    cluster.ingest_title("film", encode_constant_rate_film(cluster, "film.mp4", DURATION_S, 1, gop_s=2))
    cluster.ingest_title("large", encode_constant_rate_film(cluster, "large.mp4", DURATION_S, BITRATE_MBIT, gop_s=2))
    status, grant = cluster.call_api("POST", "/v1/streams", {"title": "large", "has_prefix_xor": True})
    check_setup(status == 200, f"admission: {grant}")
    players = [TimedPlayer(cluster, "film", "--from", index * 8) for index in range(12)]
    for player in players:
        player.wait_for_event("unit")
    time.sleep(8)
    check_setup(summarize_stalls(players)[0] == 0, "a viewer has stalled before the false schedule")
    schedule = {
        GENERATION_FIELD: 1,
        STATE_FIELD: PLAYING,
        PLAYHEAD_US_FIELD: 0 if IS_CONTROL else (DURATION_S - 2) * 10**6,
    }
    connections = [socket.create_connection(slot["viewer_address"].rsplit(":", 1)) for slot in grant["group"]["slots"]]
    for connection in connections:
        connection.sendall(encode_viewer_frame(grant["ticket"], schedule))
    end_time, byte_count = time.monotonic() + 16, 0
    while time.monotonic() < end_time:
        for connection in select.select(connections, [], [], 0.1)[0]:
            content = connection.recv(1 << 22)
            byte_count += len(content)
            if not content:
                connections.remove(connection)
    log_message(f"the viewer of the large title has received {byte_count / 1e6:.0f} MB")
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall of another viewer", summary)
