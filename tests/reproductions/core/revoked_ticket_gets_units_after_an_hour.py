"""The ticket of a revoked stream must get no media, also after the nodes have archived its record.

A stream is revoked. Every server then restarts with its wall clock 61 minutes ahead, in place of a wait of that length;
the ticket is valid for 12 hours. After one archive cycle, a viewer presents it to each node. With --control, the clocks
are unchanged.
"""
import os
import socket
import time

from delivery_support import encode_viewer_frame
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, run_command
from streams_support import call_required_api

OFFSET_S = 0 if IS_CONTROL else 3660
ARCHIVE_CYCLE_S = 70
MAX_CONTROL_BYTE_COUNT = 10_000


def count_received_bytes(address, ticket):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=2) as connection:
        connection.sendall(encode_viewer_frame(ticket, {1: 1, 3: 3, 6: 1, 8: 1}))
        byte_count = 0
        try:
            while data := connection.recv(1 << 20):
                byte_count += len(data)
        except OSError:
            pass
        return byte_count


with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    library = cluster.directory / "wall_clock_offset.so"
    run_command(
        "g++", "-shared", "-fPIC", f"-DOFFSET_S={OFFSET_S}", "-o", library, "tests/support/wall_clock_offset.cc"
    )
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 1, 1))
    grant = call_required_api(cluster, "POST", "/v1/streams", {"title": "film"})
    addresses = [slot["viewer_address"] for slot in grant["group"]["slots"]]
    log_message("before the revocation:", [count_received_bytes(address, grant["ticket"]) for address in addresses])
    call_required_api(cluster, "DELETE", f"/v1/streams/{grant['stream_id']}")
    time.sleep(1)
    names = ["headend-0", *cluster.list_group_nodes(0)]
    cluster.kill_processes(*names)
    os.environ["LD_PRELOAD"] = str(library)
    cluster.start_processes(*names)
    del os.environ["LD_PRELOAD"]
    time.sleep(ARCHIVE_CYCLE_S)
    other_grant = call_required_api(cluster, "POST", "/v1/streams", {"title": "film"})
    for address in addresses:  # Another viewer loads the manifest and fills the cache.
        count_received_bytes(address, other_grant["ticket"])
    byte_counts = [count_received_bytes(address, grant["ticket"]) for address in addresses]
    exit_with_result(
        max(byte_counts) < MAX_CONTROL_BYTE_COUNT, "only a rejection from each node", f"byte_counts={byte_counts}"
    )
