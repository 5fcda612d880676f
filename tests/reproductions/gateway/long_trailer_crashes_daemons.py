"""One anonymous chunked request with a trailer field of 70,000 bytes terminates a gateway, a head-end or a node.

The request is sent in two writes to the HTTP port of each daemon.
Expected: each daemon refuses or answers the request, and keeps running.
--control: the trailer field has 60,000 bytes.
"""
import socket
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, send_request

TRAILER_LENGTH = 60_000 if IS_CONTROL else 70_000
FIRST_WRITE_LENGTH = 30_000


def send_chunked_request(address):
    """Returns the status line of the response, or a description of the transport error."""
    request = b"GET /healthz HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
    request += b"0\r\nX-Trace: " + b"a" * TRAILER_LENGTH + b"\r\n\r\n"
    host, port = address.rsplit(":", 1)
    try:
        with socket.create_connection((host, int(port)), timeout=5) as connection:
            connection.sendall(request[:FIRST_WRITE_LENGTH])
            time.sleep(0.3)
            connection.sendall(request[FIRST_WRITE_LENGTH:])
            return connection.recv(4096).split(b"\r\n")[0].decode() or "end of stream"
    except OSError as error:
        return repr(error)


terminated_names = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    addresses = {
        "gateway-0": cluster.gateway_address,
        "node-0": cluster.read_config("node-0")["http_listen"],
        "headend-0": cluster.headend_addresses[0],
    }
    for name, address in addresses.items():
        check_setup(send_request(address, "GET", "/healthz")[0] != 0, f"{name} does not answer /healthz")
        for _ in range(3):
            if cluster.get_process_id(name):
                log_message(f"{name}: {send_chunked_request(address)}")
                time.sleep(1)
        if not cluster.get_process_id(name):
            terminated_names.append(name)
            log_message(*(cluster.directory / f"logs/{name}.log").read_text().splitlines()[-2:])
exit_with_result(not terminated_names, "no daemon to terminate", f"terminated={terminated_names}")
