"""One playback that does not read its responses makes the gateway hold a segment for each of its connections.

The player requests 600 segments of 2 MB, each on a new connection, and reads only the first byte of each response.
Expected: the gateway's resident memory grows by less than 400 MiB; it may refuse requests or close connections.
--control: the player reads each whole response, and also keeps the connections open.
"""
import http.client
import re
import socket
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, log_message

CONNECTION_COUNT, SEGMENT_COUNT, MAX_GROWTH_MIB = 600, 40, 400


def get_resident_mib(process_id):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) // 1024


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 2 * SEGMENT_COUNT, 8, 1))
    playback, process_id = Playback(cluster, "film"), cluster.get_process_id("gateway-0")
    initial_mib, connections = get_resident_mib(process_id), []
    host, port = cluster.gateway_address.rsplit(":", 1)
    for index in range(CONNECTION_COUNT):
        connections.append(connection := socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        # With the MSS of loopback, the kernel's send buffer would hold a whole segment.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.settimeout(1.5)
        try:
            connection.connect((host, int(port)))
            path = f"{playback.path}0/0/{index % SEGMENT_COUNT}.m4s"
            connection.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            if IS_CONTROL:
                response = http.client.HTTPResponse(connection)
                response.begin()
                response.read()
            else:
                connection.recv(1)
        except OSError as error:
            log_message(f"request {index}: {error!r}")
            break
        if index % 100 == 0:
            log_message(f"connection_count={index + 1} resident_mib={get_resident_mib(process_id)}")
    growth_mib = get_resident_mib(process_id) - initial_mib
exit_with_result(
    growth_mib < MAX_GROWTH_MIB,
    f"a growth below {MAX_GROWTH_MIB} MiB",
    f"{growth_mib} MiB with {len(connections)} connections",
)
