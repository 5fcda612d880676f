"""Expected: anonymous clients that pipeline small HTTP requests take a bounded amount of a gateway's memory.

16 connections each write up to 64 MiB of `GET /healthz` requests for 15 s, and read all responses. The gateway's
resident memory must grow by less than 64 MiB. With --control, each connection waits for a response before its next
request.
"""
import contextlib
import re
import socket
import threading
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, log_message

CONNECTION_COUNT = 16
DURATION_S = 15
MAX_GROWTH_MIB = 64
REQUEST = b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n"


def get_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024


def read_responses(connection):
    with contextlib.suppress(OSError):
        while connection.recv(1 << 20):
            pass


def send_requests(connection):
    with contextlib.suppress(OSError):
        while IS_CONTROL:
            connection.sendall(REQUEST)
            connection.recv(4096)
        threading.Thread(target=read_responses, args=(connection,), daemon=True).start()
        batch = REQUEST * ((1 << 20) // len(REQUEST))
        for _ in range(64):
            connection.sendall(batch)


def measure_segment_latency(playback):
    start_time = time.monotonic()
    status, _ = playback.fetch_file("0/0/0.m4s")
    return time.monotonic() - start_time if status == 200 else float("inf")


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 1, 1))
    playback = Playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    process_id = cluster.get_process_id("gateway-0")
    initial_mib = get_resident_mib(process_id)
    host, port = cluster.gateway_address.rsplit(":", 1)
    connections = [socket.create_connection((host, int(port))) for _ in range(CONNECTION_COUNT)]
    for connection in connections:
        threading.Thread(target=send_requests, args=(connection,), daemon=True).start()
    growth_mib, latency_s, deadline = 0, 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        time.sleep(2)
        latency_s = max(latency_s, measure_segment_latency(playback))
        growth_mib = max(growth_mib, get_resident_mib(process_id) - initial_mib)
        log_message(f"growth_mib={growth_mib} max_segment_latency_s={latency_s:.2f}")
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
    exit_with_result(
        growth_mib < MAX_GROWTH_MIB,
        f"growth below {MAX_GROWTH_MIB} MiB",
        f"{growth_mib} MiB, and an admitted viewer's segment took up to {latency_s:.2f} s",
    )
