"""Gateways share units among their playbacks, and any of them serves any playback."""

import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.stream_records import sum_metric

LAYOUTS = pytest.mark.parametrize("as_tracks", [False, True], ids=["interleaved", "tracks"])


def save_film(cluster: LocalCluster, film: Path, as_tracks: bool) -> str:
    cluster.run("ingest", film, "--title", "film", *(["--as-tracks"] if as_tracks else []))
    return issue_url(cluster, "film")


@LAYOUTS
@pytest.mark.sanitized
def test_playbacks_on_all_threads_share_one_fetch(
    start_cluster: StartCluster, make_film: MakeFilm, as_tracks: bool
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    save_film(cluster, make_film(), as_tracks)
    paths = [f"0/{track}/{index}.m4s" for index in range(8) for track in (0, 1)]
    clients = [HlsClient(cluster, issue_url(cluster, "film")) for _ in range(12)]
    with ThreadPoolExecutor(len(clients)) as executor:
        downloads = list(executor.map(lambda client: [client.fetch_body(path) for path in paths], clients))
    assert all(download == downloads[0] for download in downloads)
    assert sum_metric(cluster, "gateways", "gateway_unit_fetches_total") == (16 if as_tracks else 8)


def test_cache_stays_within_its_size(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.cache_mib": 2}, group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film(duration_s=40, bitrate_mbit=2)))
    segments = [client.fetch_body(f"0/0/{index}.m4s") for index in range(20)]
    assert 2**20 < sum_metric(cluster, "gateways", "gateway_cache_bytes") <= 2 * 2**20
    assert client.fetch_body("0/0/0.m4s") == segments[0]


@LAYOUTS
def test_new_gateway_serves_a_playback_without_headends(
    start_cluster: StartCluster, make_film: MakeFilm, as_tracks: bool
) -> None:
    cluster = start_cluster(group_size=4, spares=0, with_tls=True)
    client = HlsClient(cluster, save_film(cluster, make_film(), as_tracks))
    paths = ["master.m3u8", "0/0/init.mp4", "0/1/playlist.m3u8", *(f"0/0/{index}.m4s" for index in range(8))]
    expected_bodies = [client.fetch_body(path) for path in paths]
    cluster.kill_processes("gateway-0", "headend-0", "node-1")
    cluster.start_processes("gateway-0")
    wait_until_listening(cluster)
    assert [client.fetch_body(path) for path in paths] == expected_bodies
    client.report_position(5, "paused")


def wait_until_listening(cluster: LocalCluster) -> None:
    url = urlsplit(cluster.gateway_url)

    def can_connect() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex((url.hostname, url.port)) == 0

    wait_until(can_connect, "the gateway listens")


def test_gateway_that_was_paused_through_a_revocation_serves_nothing(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    client.fetch_body("0/0/0.m4s")
    stream_id, url = client.report_position(0), urlsplit(client.base_url)
    cluster.signal_process("gateway-0", signal.SIGSTOP)
    try:
        # A signal is asynchronous, and a thread that still runs may answer before the revocation.
        threads = list(Path(f"/proc/{cluster.get_process_id('gateway-0')}/task").iterdir())
        wait_until(lambda: all("(stopped)" in (path / "status").read_text() for path in threads), "the gateway stops")
        connection = socket.create_connection((url.hostname, url.port or 0))
        connection.sendall(f"GET {url.path}0/0/0.m4s HTTP/1.1\r\nhost: gateway\r\n\r\n".encode())
        assert cluster.request("DELETE", f"/v1/streams/{stream_id}").status == 200
    finally:
        cluster.signal_process("gateway-0", signal.SIGCONT)
    with connection:
        assert connection.recv(12) == b"HTTP/1.1 403"
