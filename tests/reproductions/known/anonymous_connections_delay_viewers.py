"""A client that opens anonymous connections faster than the gateway displaces them delays every new connection.

The gateway has 1,024 descriptors, so it displaces 256 connections a second. 1,500 connections send one byte every 0.2
s.
Expected: a playback's request on a new connection is answered within 2 s.
--control: those connections send nothing.
"""

import contextlib
import resource
import socket
import threading
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, send_request, wait_until


def send_bytes(connections, is_done):
    while not IS_CONTROL and not is_done.wait(0.2):
        for connection in connections:
            with contextlib.suppress(OSError):
                connection.send(b"G")


resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
with LocalCluster("--group-size", 3, "--spares", 0, "--set", "gateway.worker_threads=1") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0", prefix=["prlimit", "--nofile=1024"])
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, 10, "gateway")
    playback, is_done = Playback(cluster, "film"), threading.Event()
    host, port = cluster.gateway_address.rsplit(":", 1)
    connections = [socket.create_connection((host, int(port)), timeout=10) for _ in range(1500)]
    threading.Thread(target=send_bytes, args=(connections, is_done), daemon=True).start()
    time.sleep(1.2)
    start_time = time.monotonic()
    status, _ = playback.fetch_file("master.m3u8")
    duration_s = time.monotonic() - start_time
    is_done.set()
exit_with_result(status == 200 and duration_s < 2, "HTTP 200 within 2 s", f"HTTP {status} after {duration_s:.1f} s")
