"""Expected: delayed reports with a lower `sequence` do not undo a later `stopped` report (docs/players.md).

A viewer with max_streams=1 stops episode 1 (sequence 4) and starts episode 2. Reports 2 and 3 of episode 1 were
delayed, and arrive together. Episode 1 must stay stopped, and resume. With --control, only report 3 is delayed.
"""
import json
import signal
import socket
import time

from gateway_support import LinkPlayback, get_stream, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, send_request


def send_report(playback, sequence, position_s, state):
    """Returns the connection without waiting for the response."""
    body = json.dumps({"position_s": position_s, "state": state, "sequence": sequence})
    host, port = playback.address.split(":")
    connection = socket.create_connection((host, int(port)), timeout=20)
    header = f"POST {playback.path}position HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n"
    connection.sendall((header + body).encode())
    return connection


def read_status(connection):
    with connection:
        return int(connection.recv(4096).split()[1])


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    for seed in (1, 2):
        cluster.ingest_title(f"episode-{seed}", cluster.generate_film(f"{seed}.mp4", 14, 0.5, seed))
    link_path = sign_link(cluster, account="alice", max_streams=1)
    first = LinkPlayback(cluster.gateway_address, link_path, title="episode-1")
    check_setup(read_status(send_report(first, 1, 8, "playing")) == 200, "report 1")
    check_setup(read_status(send_report(first, 4, 11, "stopped")) == 200, "report 4")
    time.sleep(1.5)
    second = LinkPlayback(cluster.gateway_address, link_path, title="episode-2")
    check_setup(read_status(send_report(second, 1, 0, "playing")) == 200, "report of episode 2")
    time.sleep(1.5)
    cluster.signal_process("gateway-0", signal.SIGSTOP)  # Makes both reports arrive in one iteration.
    connections = [send_report(first, number, 7 + number, "playing") for number in ((3,) if IS_CONTROL else (2, 3))]
    cluster.signal_process("gateway-0", signal.SIGCONT)
    statuses = list(map(read_status, connections))
    time.sleep(3)
    state = get_stream(cluster, first.stream_id)["state"]
    request = {"title": "episode-1", "stream_id": first.stream_id}
    response = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
    exit_with_result(
        state == "stopped" and response[0] == 200,
        "state=stopped, and HTTP 200 for the resume",
        f"state={state}, and {format_response(*response)}; late reports got {statuses}",
    )
