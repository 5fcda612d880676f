"""Each daemon buffers 100 incomplete 8 MiB request bodies that have no credential.

Expected: no daemon's resident memory grows by over 400 MiB. It may reject, close or stop reading the connections.
--control: the bodies have 1 KiB.
"""
import contextlib
import re
import socket
import time
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

CONNECTION_COUNT = 100
BODY_LENGTH = 1024 if IS_CONTROL else 8 << 20


def get_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) >> 10


request = f"POST /none HTTP/1.1\r\nHost: localhost\r\nContent-Length: {BODY_LENGTH}\r\n\r\n".encode()
request += bytes(BODY_LENGTH - 1)
growth_mib = {}
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    for name, key in (("gateway-0", "listen"), ("headend-0", "http_listen"), ("node-0", "http_listen")):
        process_id = cluster.get_process_id(name)
        host, port = cluster.read_config(name)[key].split(":")
        initial_mib = get_resident_mib(process_id)
        with contextlib.ExitStack() as connections:
            for _ in range(CONNECTION_COUNT):
                with contextlib.suppress(OSError):
                    connections.enter_context(socket.create_connection((host, int(port)), timeout=0.5)).sendall(request)
            time.sleep(1)
            growth_mib[name] = get_resident_mib(process_id) - initial_mib
        cluster.kill_processes(name)  # Releases its memory before the next daemon is tested.
exit_with_result(max(growth_mib.values()) <= 400, "growth_mib of at most 400", growth_mib)
