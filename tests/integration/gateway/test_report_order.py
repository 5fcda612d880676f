"""Delayed position reports undo no later ones."""

import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_calls import get_stream, list_gateway_addresses
from tests.support.gateway_playback import LinkPlayback, sign_link_path
from tests.support.http_requests import format_response, send_request
from tests.support.media_files import generate_film
from tests.support.tcp_proxies import restart_gateway_with_proxy
from tests.support.title_transfers import ingest_title


def test_report_order_holds_against_paused_gateway(start_cluster):
    """gateway-0 gets SIGSTOP. The player's report of 100 s times out there, and the player closes that connection and
    continues on gateway-1. It seeks back to 20 s and stops; both reports are acknowledged. Then gateway-0 gets
    SIGCONT.
    Expected: a resume starts at 18 to 21 s.
    """
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 120, 0.7, 1))
    addresses, link_path = list_gateway_addresses(cluster, 2), sign_link_path(cluster, title="film")
    playback = LinkPlayback(addresses[0], link_path)
    playback.fetch_required_file("0/0/49.m4s")
    playback.report_position(99, "playing")
    try:
        cluster.signal_process("gateway-0", signal.SIGSTOP)
        print("report to gateway-0:", format_response(*playback.send_report(100, "paused", timeout_s=2)))
        playback.address = addresses[1]
        playback.report_position(100, "paused")
        playback.fetch_required_file("0/0/10.m4s")
        playback.report_position(20, "playing")
        playback.report_position(21, "stopped")
        time.sleep(1)
        assert get_stream(cluster, playback.stream_id)["position_s"] <= 21, "the seek is not stored"
    finally:
        cluster.signal_process("gateway-0", signal.SIGCONT)
    time.sleep(6)
    stream = get_stream(cluster, playback.stream_id)
    print(f"state={stream['state']} position_s={stream['position_s']}")
    position_s = LinkPlayback(addresses[1], link_path, stream_id=playback.stream_id).position_s
    assert 18 <= position_s <= 21, f"position_s={position_s}"


def send_report(playback, sequence, position_s, state):
    body = {"position_s": position_s, "state": state, "sequence": sequence}
    return send_request(playback.address, "POST", playback.path + "position", body)[0]


def test_report_order_keeps_stop_after_late_report(start_cluster):
    """A viewer with max_streams=1 pauses episode 1 (sequence 2, delayed by 3 s), stops it (sequence 3), and starts
    episode 2. Episode 1 must stay stopped and resume at its position.
    """
    cluster = start_cluster(group_size=3, spares=0)
    for seed in (1, 2):
        ingest_title(cluster, f"episode-{seed}", generate_film(cluster, f"{seed}.mp4", 30, 0.5, seed))
    link_path = sign_link_path(cluster, account="alice", max_streams=1)
    first = LinkPlayback(cluster.gateway_address, link_path, title="episode-1")
    assert send_report(first, 1, 10, "playing") == 200, "report 1"
    assert send_report(first, 3, 11, "stopped") == 200, "report 3"
    time.sleep(1.5)
    second = LinkPlayback(cluster.gateway_address, link_path, title="episode-2")
    assert send_report(second, 1, 0, "playing") == 200, "report of episode 2"
    time.sleep(1.5)
    send_report(first, 2, 11, "paused")
    time.sleep(3)
    state = get_stream(cluster, first.stream_id)["state"]
    request = {"title": "episode-1", "stream_id": first.stream_id}
    response = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
    assert state == "stopped" and response[0] == 200, f"state={state}, and {format_response(*response)}"


def read_status(connection):
    with connection:
        return int(connection.recv(4096).split()[1])


@pytest.mark.isolated
def test_report_order_keeps_stop_after_two_late_reports(start_cluster):
    """A viewer with max_streams=1 stops episode 1 (sequence 4) and starts episode 2. Reports 2 and 3 of episode 1 were
    delayed, and arrive together. Episode 1 must stay stopped, and resume.
    """

    def send_report(playback, sequence, position_s, state):
        """Returns the connection without waiting for the response."""
        body = json.dumps({"position_s": position_s, "state": state, "sequence": sequence})
        host, port = playback.address.split(":")
        connection = socket.create_connection((host, int(port)), timeout=20)
        header = f"POST {playback.path}position HTTP/1.1\r\nHost: {host}\r\nContent-Length: {len(body)}\r\n\r\n"
        connection.sendall((header + body).encode())
        return connection

    cluster = start_cluster(group_size=3, spares=0)
    for seed in (1, 2):
        ingest_title(cluster, f"episode-{seed}", generate_film(cluster, f"{seed}.mp4", 14, 0.5, seed))
    link_path = sign_link_path(cluster, account="alice", max_streams=1)
    first = LinkPlayback(cluster.gateway_address, link_path, title="episode-1")
    assert read_status(send_report(first, 1, 8, "playing")) == 200, "report 1"
    assert read_status(send_report(first, 4, 11, "stopped")) == 200, "report 4"
    time.sleep(1.5)
    second = LinkPlayback(cluster.gateway_address, link_path, title="episode-2")
    assert read_status(send_report(second, 1, 0, "playing")) == 200, "report of episode 2"
    time.sleep(1.5)
    cluster.signal_process("gateway-0", signal.SIGSTOP)  # Makes both reports arrive in one iteration.
    connections = [send_report(first, number, 7 + number, "playing") for number in ((2, 3))]
    cluster.signal_process("gateway-0", signal.SIGCONT)
    statuses = list(map(read_status, connections))
    time.sleep(3)
    state = get_stream(cluster, first.stream_id)["state"]
    request = {"title": "episode-1", "stream_id": first.stream_id}
    response = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
    assert (
        state == "stopped" and response[0] == 200
    ), f"state={state}, and {format_response(*response)}; late reports got {statuses}"


@pytest.mark.isolated
def test_report_order_delays_no_request_behind_stop(start_cluster):
    """The nodes stop answering before a `stopped` report, and a request for a playlist waits behind that report.
    Expected: both get 503 within 30 s, which is before a load balancer takes the gateway for failed.
    """
    cluster = start_cluster(group_size=3, spares=0)
    with ThreadPoolExecutor() as executor:
        ingest_title(cluster, "film", generate_film(cluster, "film.mp4", 10, 0.2, 1))
        playback = LinkPlayback(cluster.gateway_address, sign_link_path(cluster, title="film"))
        restart_gateway_with_proxy(cluster, delay_s=1.5)
        for index in range(3):
            cluster.signal_process(f"node-{index}", signal.SIGSTOP)
        start_time = time.monotonic()
        report = executor.submit(playback.send_report, 2, "stopped", timeout_s=35)
        time.sleep(0.7)
        status, _ = playback.fetch_file("master.m3u8", timeout_s=35)
        statuses = [report.result()[0], status]
        duration_s = time.monotonic() - start_time
        for index in range(3):
            cluster.signal_process(f"node-{index}", signal.SIGCONT)
    assert statuses == [503, 503] and duration_s < 30, f"{statuses} after {duration_s:.1f} s"
