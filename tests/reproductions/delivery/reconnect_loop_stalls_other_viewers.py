"""One admitted viewer with a broken retry loop reconnects to two nodes repeatedly, and sends 400 probes each time.

Each connection stays below the documented burst of 500 messages. The viewer requests no media, and its traffic is a
small share of one link. Twelve other viewers use under a tenth of the group's capacity.
Expected: the other viewers do not stall.
--control: the viewer stays within 100 messages a second.
"""
import json
import os
import socket
import struct
import threading
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, encode_viewer_frame, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result, log_message

LINK_MBIT = int(os.environ.get("LINK_MBIT", 100))
PROBE_COUNT, DURATION_S = 400, 30
CONNECTIONS_PER_SECOND = 0.2 if IS_CONTROL else 2.5 * LINK_MBIT


def run_reconnect_loop(address, ticket, byte_counts):
    host, port = address.rsplit(":", 1)
    request = encode_viewer_frame(ticket) + PROBE_COUNT * encode_viewer_frame(is_probe=True)
    start_time, connection_count = time.monotonic(), 0
    while time.monotonic() < start_time + DURATION_S:
        try:
            with socket.create_connection((host, int(port)), timeout=1) as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                connection.sendall(request)
                connection.shutdown(socket.SHUT_WR)
                byte_counts["sent"] += len(request)
                while response := connection.recv(65536):
                    byte_counts["received"] += len(response)
        except OSError:
            pass
        connection_count += 1
        time.sleep(max(0, start_time + connection_count / CONNECTIONS_PER_SECOND - time.monotonic()))


enter_private_namespaces()
with LocalCluster("--gateways", 0, "--spares", 0, "--link-mbit", LINK_MBIT) as cluster:
    cluster.ingest_title("film", encode_constant_rate_film(cluster, "film.mp4", 200, 2, gop_s=2))
    players = [TimedPlayer(cluster, "film", "--from", index * 10) for index in range(12)]
    for player in players:
        player.wait_for_event("unit")
    status, grant = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})
    check_setup(status == 200, f"admission: {grant}")
    time.sleep(8)
    check_setup(summarize_stalls(players)[0] == 0, "a viewer has stalled before the reconnect loop")
    byte_counts = {"sent": 0, "received": 0}
    threads = [
        threading.Thread(target=run_reconnect_loop, args=(slot["viewer_address"], grant["ticket"], byte_counts))
        for slot in grant["group"]["slots"][:2]
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    rates = {key: round(count * 8e-6 / DURATION_S / len(threads), 1) for key, count in byte_counts.items()}
    log_message(f"Mbit/s of the looping viewer for each node, with link_mbit={LINK_MBIT}:", json.dumps(rates))
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall of another viewer", summary)
