"""Unknown fields, and what a client without a credential can make a daemon hold."""

import contextlib
import itertools
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster


def parse_address(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)


def test_unknown_inputs_and_oversized_documents_are_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    body: object
    for method, path, body, expected_text in [
        ("POST", "/v1/urls", {"title_id": "1"}, 'unknown field "title_id"'),
        ("POST", "/v1/urls", None, '"all_titles": true'),
        ("POST", "/v1/urls", {"account": "alice"}, '"all_titles": true'),
        ("POST", "/v1/urls", {"title": "", "all_titles": False}, '"title" is empty'),
        ("POST", "/v1/urls", {"title": "film", "all_titles": True}, "either"),
        ("POST", "/v1/urls?title=film", None, 'unknown query parameter "title"'),
        ("POST", "/v1/streams", {"title": "film", "acount": "a"}, 'unknown field "acount"'),
        ("POST", "/v1/catalog/rebalance", {"dry_run": True}, 'unknown field "dry_run"'),
        ("DELETE", "/v1/titles/film?verison=1", None, 'unknown query parameter "verison"'),
        ("POST", "/v1/streams", {"title": [{}] * 200_000}, 'invalid "title"'),
    ]:
        response = cluster.request(method, path, body)
        assert response.status == 400 and expected_text in response.json["error"]["message"]


def test_anonymous_body_is_refused_before_it_is_sent(start_cluster: StartCluster) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    for name, key in (("gateway-0", "listen"), ("headend-0", "http_listen"), ("node-0", "http_listen")):
        with socket.create_connection(parse_address(cluster.read_config(name)[key]), timeout=30) as connection:
            connection.sendall(b"POST /v1/streams HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n")
            assert connection.recv(100).startswith(b"HTTP/1.1 413")


@pytest.mark.isolated
def test_idle_connections_displace_no_viewer(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=4, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    earlier_playback = cluster.play("film")
    earlier_playback.wait_for_unit(0)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as connections:
        for node in cluster.get_status()["nodes"][:2]:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (1024, 1024))
            address = parse_address(cluster.read_config(node["name"])["viewer_listen"])
            for _ in range(2200):
                connections.enter_context(socket.create_connection(address))
        cluster.play("film").assert_ends_without_stall()
        earlier_playback.assert_ends_without_stall()


@pytest.mark.isolated
@pytest.mark.parametrize("first_bytes", [b"GET /healthz HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x10\x00"])
def test_backlog_of_active_anonymous_connections_drains_at_once(
    start_cluster: StartCluster, first_bytes: bytes
) -> None:
    """They send a whole request or the start of a TLS record, and then a byte every 0.2 s."""
    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3, spares=0, with_tls=first_bytes[0] == 0x16)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    resource.prlimit(cluster.get_status()["gateways"][0]["pid"], resource.RLIMIT_NOFILE, (1024, 1024))
    address = parse_address(cluster.gateway_url.partition("//")[2])
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        connections = [stack.enter_context(socket.create_connection(address)) for _ in range(3000)]
        start_time = time.monotonic()
        response = pool.submit(cluster.request, "GET", f"{cluster.gateway_url}/healthz", role=None)
        for payload in itertools.chain([first_bytes], itertools.repeat(b"G")):
            for connection in connections:
                with contextlib.suppress(OSError):
                    connection.send(payload)
            if wait([response], 0.2).done:
                break
        assert response.result().status == 200 and time.monotonic() - start_time < 5  # At 256 a second, it takes 11 s.
