"""The holder of one revoked link can occupy every connection of a gateway, which then closes those of other viewers.

A client opens 16,400 connections to a gateway with one worker thread, sends one HEAD request for a revoked link on
each, and leaves them idle. Needs a hard limit of 17,000 descriptors.
Expected: an admitted playback of another link gets a segment on a new connection.
--control: the requests are for /healthz, so the connections count as anonymous.
"""
import contextlib
import resource
import socket
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, enter_private_namespaces, exit_with_responses

CONNECTION_COUNT = 16_400

enter_private_namespaces()
descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
check_setup(descriptor_limit >= 17_000, f"descriptor_limit={descriptor_limit} is below 17000")
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
with LocalCluster("--group-size", 3, "--spares", 0, "--set", "gateway.worker_threads=1") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.7, 1))
    playback = Playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    link = cluster.call_api("POST", "/v1/urls", {"title": "film"})[1]
    check_setup(cluster.call_api("DELETE", f"/v1/urls/{link['link_id']}")[0] == 200, "revocation")
    path, connections = "/healthz" if IS_CONTROL else link["link_path"] + "master.m3u8", []
    host, port = cluster.gateway_address.rsplit(":", 1)
    for _ in range(CONNECTION_COUNT):
        with contextlib.suppress(ConnectionError):
            connections.append(socket.create_connection((host, int(port)), timeout=30))
            connections[-1].sendall(f"HEAD {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    time.sleep(3)
    responses = {"0/0/1.m4s": playback.fetch_file("0/0/1.m4s")}
exit_with_responses(responses, "HTTP 200")
