"""A position report that arrives late never undoes a later one."""

import os
import signal
import socket
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import start_playback
from tests.support.hls_client import (
    HlsClient,
    count_reservations,
    ingest_film,
    issue_url,
    look_up_stream,
    resume_playback,
)
from tests.support.http_requests import send_request
from tests.support.local_cluster import LocalCluster, Response
from tests.support.polling import wait_until
from tests.support.programs import compile_preload_library
from tests.support.stream_records import sum_metric


def send_report(client: HlsClient, position_s: float, state: str, sequence: object) -> Response:
    return client.send_request("position", {"position_s": position_s, "state": state, "sequence": sequence})


def get_position_s(cluster: LocalCluster, stream_id: str) -> int:
    return round(look_up_stream(cluster, stream_id)["position_s"])


def restart_gateway_with_clock_offset(
    cluster: LocalCluster, offset_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The gateway's monotonic clock then leads by one second for each byte of the new file `offset_path`."""
    offset_path.touch()
    cluster.kill_all("gateways")
    with monkeypatch.context() as patch:
        library = compile_preload_library(
            "monotonic_clock_offset.cc", offset_path.parent, f'-DOFFSET_PATH="{offset_path}"'
        )
        patch.setenv("LD_PRELOAD", library)
        cluster.up()


def get_gateway_status(cluster: LocalCluster) -> Any:
    return cluster.request("GET", "/v1/status").json["gateways"][0]


@pytest.mark.sanitized
def test_report_with_a_lower_sequence_changes_nothing_on_any_gateway(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    stream_id = send_report(client, 4.5, "paused", 7).json["stream_id"]
    assert send_report(client, 12.5, "playing", 6).status == 200
    assert (get_position_s(cluster, stream_id), look_up_stream(cluster, stream_id)["state"]) == (4, "paused")

    client.base_url = client.base_url.replace(cluster.gateway_urls[0], cluster.gateway_urls[1])
    assert send_report(client, 10.5, "playing", 5).status == 409
    client.fetch_body("master.m3u8")
    assert send_report(client, 10.5, "playing", 5).status == 200
    assert get_position_s(cluster, stream_id) == 4
    assert send_report(client, 2.5, "paused", 8).status == 200

    cluster.kill_all("nodes")
    cluster.kill_all("gateways")
    cluster.up()
    assert send_report(client, 10.5, "playing", 5).status == 409
    client, position_s = resume_playback(cluster, url, stream_id)
    assert round(position_s) == 2
    # The numbers of a new playback start again.
    assert send_report(client, 8.5, "paused", 0).status == 200
    assert get_position_s(cluster, stream_id) == 8


def test_gateway_drops_a_report_whose_connection_has_ended(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    stream_id = client.report_position(4.5, "paused")
    url, body = urlsplit(client.base_url), '{"position_s": 12.5, "state": "paused"}'
    [pid] = [gateway["pid"] for gateway in cluster.get_status()["gateways"]]
    os.kill(pid, signal.SIGSTOP)
    with socket.create_connection((url.hostname, url.port or 0)) as connection:
        connection.sendall(f"POST {url.path}position HTTP/1.1\r\ncontent-length: {len(body)}\r\n\r\n{body}".encode())
        connection.shutdown(socket.SHUT_WR)
        os.kill(pid, signal.SIGCONT)
        assert connection.recv(12) == b"HTTP/1.1 503"
    assert get_position_s(cluster, stream_id) == 4


def test_full_gateway_stores_a_stopped_report(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    stream_id = send_report(client, 2.5, "stopped", 1).json["stream_id"]
    wait_until(lambda: client.send_request(url).status == 200, "another playback fills the gateway")
    assert send_report(client, 6.5, "paused", 2).status == 503
    assert send_report(client, 8.5, "stopped", 3).status == 200
    assert get_position_s(cluster, stream_id) == 8


@pytest.mark.parametrize("stop_count", [1, 2, 3])
def test_report_after_repeated_stops_restarts_the_stream(
    start_cluster: StartCluster, make_film: MakeFilm, stop_count: int
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film())
    client = HlsClient(cluster, issue_url(cluster, "film", "--account", "viewer"))
    for index in range(stop_count):
        client.report_position(2.5 * index, "stopped")
    stream_id = client.report_position(4.5)
    assert look_up_stream(cluster, stream_id)["state"] == "playing"


def test_gateway_with_a_full_link_stores_reports(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.link_mbit": 2}, group_size=3, spares=0)
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    stream_id = send_report(client, 2.5, "stopped", 1).json["stream_id"]
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "stopped", "the first playback has ended")
    other_client = HlsClient(cluster, url)
    assert send_report(client, 6.5, "paused", 2).status == 200
    assert get_position_s(cluster, stream_id) == 6
    assert client.send_request("0/0/3.m4s").status == 503
    other_client.report_position(0, "stopped")
    wait_until(lambda: client.send_request("0/0/3.m4s").status == 200, "the link has capacity again")
    assert client.send_request(url).status == 503


def test_invalid_sequence_is_refused(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    client.report_position(1)
    for sequence in (-1, 1.5, "1", 2**63, 1):  # The last one follows a report without a sequence.
        response = send_report(client, 2, "playing", sequence)
        assert response.status == 400 and '"sequence"' in response.json["error"]["message"]
    assert send_report(HlsClient(cluster, issue_url(cluster, "film")), 2, "playing", 2**63 - 1).status == 200


def test_playbacks_count_as_stalled_while_no_gateway_is_up(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    HlsClient(cluster, ingest_film(cluster, make_film())).report_position(1)
    wait_until(lambda: get_gateway_status(cluster)["playback_count"] == 1, "the playback is reported")
    cluster.kill_all("gateways")
    wait_until(lambda: get_gateway_status(cluster)["stalled_viewers"] == 1, "the playback counts as stalled")


def test_stopped_gateway_logs_the_records_of_its_playbacks(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    stream_id = HlsClient(cluster, ingest_film(cluster, make_film())).report_position(3)
    cluster.down()
    [record] = [line for line in cluster.read_log("gateway-0").splitlines() if "stream_ended" in line]
    assert stream_id in record and "lost" in record


def test_player_without_reports_frees_its_gateway_a_minute_after_its_media(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    url, offset_path = ingest_film(cluster, make_film(duration_s=60, bitrate_mbit=0.2)), tmp_path / "offset"
    restart_gateway_with_clock_offset(cluster, offset_path, monkeypatch)
    client = HlsClient(cluster, url)
    for index in range(30):
        client.fetch_body(f"0/0/{index}.m4s")
    os.truncate(offset_path, 100)
    time.sleep(2.5)  # Two of the gateway's checks.
    assert (sum_metric(cluster, "gateways", "gateway_playbacks"), count_reservations(cluster)) == (1, [1])
    os.truncate(offset_path, 121)
    wait_until(lambda: sum_metric(cluster, "gateways", "gateway_playbacks") == 0, "the playback has ended", timeout_s=5)


def test_position_in_milliseconds_is_refused(cluster: LocalCluster, make_film: MakeFilm) -> None:
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    stream_id = client.report_position(5, "paused")
    response = client.send_request("position", {"position_s": 7000, "state": "paused"})
    assert response.status == 400 and "seconds" in response.json["error"]["message"]
    assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(4, abs=0.03)


def test_cmcd_gives_a_position_until_the_first_report(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    ingest_film(cluster, make_film(duration_s=40))
    playback = start_playback(cluster, "film")

    def request_segment(index: int, expected_position_s: float) -> None:
        playback.fetch_required_file(f"0/0/{index}.m4s?CMCD=bl%3D5000%2Cot%3Dv")
        wait_until(
            lambda: abs(look_up_stream(cluster, playback.stream_id)["position_s"] - expected_position_s) < 0.1,
            f"the position is {expected_position_s} s",
        )

    request_segment(15, 20)
    playback.address = cluster.gateway_urls[1].removeprefix("http://")
    request_segment(8, 6)
    body = {"position_s": 2.5, "state": "paused", "sequence": 0}
    assert send_request(playback.address, "POST", playback.path + "position", body)[0] == 200
    playback.address = cluster.gateway_address
    request_segment(16, 2)
    assert look_up_stream(cluster, playback.stream_id)["position_s"] == pytest.approx(2, abs=0.1)


@pytest.mark.parametrize("gateway_index", [0, 1], ids=["same_gateway", "other_gateway"])
def test_cmcd_position_excludes_prefetched_segments(
    start_cluster: StartCluster, make_film: MakeFilm, gateway_index: int
) -> None:
    """A gateway that has seen no start or seek of the playback learns from the nodes how deep it prefetches."""
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    ingest_film(cluster, make_film(duration_s=40))
    playback = start_playback(cluster, "film")
    for index in (0, 3, 1, 5, 2, 4):
        playback.fetch_required_file(f"0/0/{index}.m4s?CMCD=su")
    playback.address = urlsplit(cluster.gateway_urls[gateway_index]).netloc
    # The buffer ends at segment 10, so the playhead is at 15 s.
    playback.fetch_required_file("0/0/15.m4s?CMCD=bl%3D5000")
    position_s = wait_until(lambda: get_position_s(cluster, playback.stream_id), "a position is stored")
    assert position_s == 12
