"""The loader on a viewer's unreliable downlink, without nodes, with two faulty slots, and across playbacks."""

import threading
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import LIBRARIES, LoaderPage, encode_film, open_loader_page
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film, look_up_stream
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until

RATE_MBIT = 4


@pytest.fixture(scope="module")
def film(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return encode_film(tmp_path_factory.mktemp("film") / "film.mp4", 60, bitrate_mbit=1)


@pytest.fixture
def network() -> EmulatedNetwork:
    return EmulatedNetwork(RATE_MBIT, round_trip_s=0.04)


@pytest.fixture
def page(loader_project: Path, network: EmulatedNetwork) -> Iterator[LoaderPage]:
    with open_loader_page(loader_project, network) as loader_page:
        yield loader_page


def list_node_ports(cluster: LocalCluster) -> list[int]:
    urls = (cluster.read_config(node["name"])["public_url"] for node in cluster.get_status()["nodes"])
    return [urlsplit(url).port for url in urls]


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_failover_does_not_change_the_bandwidth_estimate(
    cluster: LocalCluster, film: Path, network: EmulatedNetwork, page: LoaderPage, library: str
) -> None:
    page.start_playback(library, ingest_film(cluster, film))
    page.wait_for_position(0.5)

    def silence_node(port: int) -> None:
        network.set_trigger(port, 100_000, lambda: network.silent_ports.add(port))

    page.intercept_unit(page.get_video_track(), 4, silence_node)
    estimates_mbit = []
    for position_s in range(2, 11):
        page.wait_for_position(position_s)
        estimates_mbit.append(page.evaluate_script("getBandwidth()") / 1e6)
    assert page.list_requests("avoid=") and page.judge_frames().defects == []
    # The video shares the downlink with the audio.
    assert 0.75 * RATE_MBIT < min(estimates_mbit) and max(estimates_mbit) < 1.2 * RATE_MBIT, estimates_mbit


def test_its_own_outage_costs_no_bytes_and_blames_no_node(
    cluster: LocalCluster, film: Path, network: EmulatedNetwork, page: LoaderPage
) -> None:
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(0.5)

    def start_outage() -> None:
        network.is_down = True
        threading.Timer(5, lambda: setattr(network, "is_down", False)).start()

    page.intercept_unit(page.get_video_track(), 4, lambda port: network.set_trigger(port, 100_000, start_outage))
    page.wait_for_position(20)
    assert page.list_requests(r"/4\?.*avoid=")
    assert page.list_requests(r"/([6-9]|\d\d)(\?.*avoid=|-\d+\.m4s)") == []
    page.evaluate_script("video.pause()")
    media_bytes = page.evaluate_script("video.buffered.end(0) + 2") * film.stat().st_size / 60
    assert sum(network.byte_counts[port] for port in list_node_ports(cluster)) < 1.05 * media_bytes


def test_a_skip_inside_a_long_buffer_makes_a_prefetch_urgent(
    cluster: LocalCluster, film: Path, network: EmulatedNetwork, page: LoaderPage
) -> None:
    page.evaluate_script("bufferTargetSeconds = 30")
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(0)
    page.intercept_unit(page.get_video_track(), 13, network.silent_ports.add)
    wait_until(
        lambda: network.silent_ports and page.evaluate_script("video.buffered.end(0) > 23.5"), "a node is silent"
    )
    assert page.get_position_s() < 15 and page.list_requests("avoid=") == []
    page.evaluate_script("seekTo(21)")
    page.wait_for_position(29)
    assert page.judge_frames().defects == []


def test_a_loader_that_reaches_no_node_becomes_a_gateway_playback(
    cluster: LocalCluster, film: Path, network: EmulatedNetwork, page: LoaderPage
) -> None:
    network.silent_ports.update(list_node_ports(cluster))
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(16)
    assert len(page.list_requests("/playbacks$")) == 1  # A resume could take the stream from a later viewer.
    conversion_time = page.list_requests(r"\.m4s\?delivery=gateway$")[0]["time"]
    assert not [request for request in page.list_requests("/units/") if request["time"] > conversion_time + 2]
    assert page.judge_frames().defects == []
    assert look_up_stream(cluster, page.evaluate_script("playback.streamId"))["position_s"] > 12


def test_two_faulty_slots(start_cluster: StartCluster, film: Path, network: EmulatedNetwork, page: LoaderPage) -> None:
    cluster = start_cluster(group_size=7, parity_count=2, spares=0)
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(0.5)
    track = page.get_video_track()
    pids = dict(zip(list_node_ports(cluster), (node["pid"] for node in cluster.get_status()["nodes"])))

    # The holder dies inside its response, and then so does the first alternate.
    def kill_sender(port: int) -> None:
        def kill_node() -> None:
            kill_process(pids.pop(port))
            network.drop_connections(port)

        network.set_trigger(port, 80_000, kill_node)

    page.intercept_unit(track, 4, kill_sender, request_count=2)
    page.wait_for_position(24)
    requests = [request for request in page.list_requests(f"/{track}/4\\b") if request["method"] == "GET"]
    assert [bool(request["range"]) for request in requests] == [False, True, True] and len(pids) == 5
    assert page.list_requests(r"\.m4s") == [] and page.judge_frames().defects == []


def test_positions_are_stored_through_another_gateway_until_a_resume_elsewhere(
    start_cluster: StartCluster, film: Path, page: LoaderPage
) -> None:
    cluster = start_cluster(gateways=2)
    url = ingest_film(cluster, film)
    page.start_playback("dash", url, startSeconds=21)
    page.wait_for_position(21.5)
    stream_id = page.evaluate_script("playback.streamId")
    kill_process(cluster.get_status()["gateways"][0]["pid"])
    page.evaluate_script("seekTo(40)")
    page.wait_for_position(43)
    page.evaluate_script("video.pause()")
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "paused", "the pause is stored")
    assert 42 <= look_up_stream(cluster, stream_id)["position_s"] <= page.evaluate_script("video.currentTime") + 0.1
    assert page.judge_frames().defects == [] and page.list_requests(r"\.m4s") == []
    assert cluster.request("POST", f"/v1/streams/{stream_id}/resume", {}).status == 200
    page.evaluate_script("video.play()")
    wait_until(lambda: page.evaluate_script("playback.signal.aborted"), "the playback ends")
    assert "resumed" in page.evaluate_script("log.errors[0]")
