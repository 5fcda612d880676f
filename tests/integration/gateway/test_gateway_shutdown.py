"""A gateway that gets SIGTERM completes the responses that it has begun."""

import contextlib
import http.client
import signal

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.gateway_playback import start_playback
from tests.support.http_requests import send_request
from tests.support.media_files import encode_constant_rate_film
from tests.support.polling import wait_until
from tests.support.title_transfers import ingest_title


@pytest.mark.parametrize("is_reading", [True, False])
def test_gateway_drains_responses_after_sigterm(start_cluster: StartCluster, is_reading: bool) -> None:
    """The segment has 10 MB, which exceeds the sockets' buffers. A player that never reads cannot prevent the exit."""
    cluster = start_cluster(group_size=3, spares=0)
    ingest_title(cluster, "film", encode_constant_rate_film(cluster, "film.mp4", 10, 8, 10))
    playback = start_playback(cluster, "film")
    expected_segment = playback.fetch_required_file("0/0/0.m4s")
    with contextlib.closing(http.client.HTTPConnection(playback.address, timeout=30)) as connection:
        connection.request("GET", playback.path + "0/0/0.m4s")
        response = connection.getresponse()
        cluster.signal_process("gateway-0", signal.SIGTERM)
        wait_until(lambda: send_request(playback.address, "GET", "/healthz")[0] != 200, "the port is closed", 10)
        if is_reading:
            assert response.read() == expected_segment
        wait_until(lambda: not cluster.get_process_id("gateway-0"), "exit of gateway-0", 30)
    assert ("truncating the responses" in cluster.read_log("gateway-0")) != is_reading
