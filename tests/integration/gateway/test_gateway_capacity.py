"""Gateways refuse new playbacks before any of their resources runs out."""

import json
import re
import resource
import select
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urljoin, urlsplit

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film, issue_url, start_until_refused
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import run_program


def list_gateways(cluster: LocalCluster) -> list[Any]:
    return list(cluster.request("GET", "/v1/status").json["gateways"])


def limit_descriptors(cluster: LocalCluster, count: int) -> None:
    """The gateway must have a playback of less than 1 Mbit/s."""
    resource.prlimit(cluster.get_status()["gateways"][0]["pid"], resource.RLIMIT_NOFILE, (count, count))
    wait_until(lambda: 0 < list_gateways(cluster)[0]["capacity_mbit"] < count / 4, "the gateway has its limit")
    assert list_gateways(cluster)[0]["limiting_resource"] == "descriptors"


def test_small_cache_limits_the_playbacks(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.cache_mib": 1}, group_size=3, spares=0)
    assert "of memory" in start_until_refused(cluster, ingest_film(cluster, make_film()))
    wait_until(lambda: list_gateways(cluster)[0]["limiting_resource"] == "memory", "the status names the memory")


def test_gateway_that_is_short_of_descriptors_serves_those_it_admits(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1000}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film(bitrate_mbit=0.2))
    client = HlsClient(cluster, url)
    limit_descriptors(cluster, 160)
    assert "descriptors" in start_until_refused(cluster, url)
    assert b"mdat" in client.fetch_body("0/0/3.m4s")


def test_a_direct_playback_reserves_two_descriptors(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1000}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film(bitrate_mbit=0.2))
    HlsClient(cluster, url).report_position(0, "paused")
    limit_descriptors(cluster, 160)
    playback_count = 0
    while (response := cluster.request("POST", urljoin(url, "playbacks"), {"delivery": "direct"}, None)).status == 200:
        playback_count += 1
    match = re.search(r"(\d+) descriptors.*\(resource=gateway_descriptors\)$", response.json["error"]["message"])
    assert match and playback_count == (int(0.85 * int(match[1])) - 4) // 2


def test_idle_connections_yield_their_descriptors(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film(bitrate_mbit=0.2)))
    limit_descriptors(cluster, 160)
    target = urlsplit(urljoin(client.base_url, "0/0/init.mp4"))

    def fetch_file(connection: HTTPConnection) -> HTTPConnection:
        connection.request("GET", target.path)
        assert b"moov" in connection.getresponse().read()
        return connection

    with ExitStack() as stack:
        connections = [stack.enter_context(closing(fetch_file(HTTPConnection(target.netloc)))) for _ in range(80)]
        busy_connection = connections.pop(0)

        def is_any_closed() -> bool:
            fetch_file(busy_connection)  # It raises an error if the gateway has closed the connection.
            fetch_file(HTTPConnection(target.netloc)).close()
            return bool(select.select([connection.sock for connection in connections], [], [], 0)[0])

        wait_until(is_any_closed, "an idle connection is closed before its timeout of 60 s", timeout_s=30)
        fetch_file(busy_connection)


def test_gateways_reserve_for_the_loss_of_one(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.link_mbit": 3}, group_size=3, spares=0, gateways=2)
    ingest_film(cluster, make_film(bitrate_mbit=1))
    first_url, second_url = cluster.gateway_urls
    clients = [HlsClient(cluster, issue_url(cluster, "film")) for _ in range(2)]
    for client in clients:
        client.report_position(0, "paused")
    url = issue_url(cluster, "film").replace(first_url, second_url)

    def is_refused() -> bool:
        response = cluster.request("POST", url.replace("master.m3u8", "playbacks"), {}, role=None)
        if response.status == 200:
            position_url = f"{second_url}/{response.json['url'].removeprefix('../../')}position"
            cluster.request("POST", position_url, {"position_s": 0, "state": "stopped"}, role=None)
        return response.status == 503 and "the loss of one" in response.json["error"]["message"]

    wait_until(is_refused, "the idle gateway refuses a third playback")
    cluster.kill_processes("gateway-0")
    for client in clients:
        client.base_url = client.base_url.replace(first_url, second_url)
        assert b"mdat" in client.fetch_body("0/0/0.m4s")


def test_url_limit_holds_for_all_gateways_together(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 2}, group_size=3, spares=0, gateways=2)
    url = ingest_film(cluster, make_film())
    urls = [url.replace(cluster.gateway_url, gateway_url) for gateway_url in cluster.gateway_urls]
    clients = [HlsClient(cluster, gateway_url) for gateway_url in urls]
    assert [cluster.request("GET", gateway_url, role=None).status for gateway_url in urls] == [503, 503]
    clients[0].report_position(0, "stopped")
    assert cluster.request("GET", urls[1], role=None).status == 200


@pytest.mark.parametrize("stock_share, loader_share, expected_count", [(0, 0, 0), (1, 0, 7), (0.5, 0.5, 4), (0, 1, 2)])
def test_size_counts_gateways(stock_share: float, loader_share: float, expected_count: int) -> None:
    shares = ["--stock-share", stock_share, "--loader-share", loader_share]
    assert json.loads(run_program("size", "--json", "--viewers", 12000, *shares).stdout)["gateways"] == expected_count


@pytest.mark.parametrize("option", ["--gateway-link-mbit", "--gateway-cpu-mbit"])
def test_size_refuses_gateways_that_are_slower_than_a_stream(option: str) -> None:
    result = run_program("size", "--viewers", 10, "--stock-share", 1, option, 4, check=False)
    assert result.returncode == 1 and "such gateways admit no stream of 4 Mbit/s" in result.stderr
