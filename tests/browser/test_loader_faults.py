"""Each library plays through faults of its nodes or its gateways, with TLS, on a full group."""

import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urljoin, urlsplit

import pytest

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import LIBRARIES, SEGMENT_S, LoaderPage, encode_film, open_loader_page
from tests.support.cluster_state import wait_for_ready_groups
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film
from tests.support.load_run import LoadRun
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import make_command

LINK_MBIT = 60
OFFERED_VIEWER_COUNT = 240  # At 2 Mbit/s, they would take all of the eight links.
BITRATE_MBIT = 4
FAULT_OFFSET = 400_000  # In a video unit of 1 MB.
FAULTS = ("kill", "pause", "silence")
PAUSE_S = 4
MAX_WAIT_S = 4.5
MAX_BUFFER_S = 6.1  # An audio segment ends within a frame of the video's.


@pytest.fixture(scope="module")
def film(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    path = encode_film(tmp_path_factory.mktemp("film") / "film.mp4", 180, BITRATE_MBIT)
    yield path
    path.unlink()


@contextmanager
def fill_group(cluster: LocalCluster, directory: Path) -> Iterator[None]:
    """Offers more library viewers than the group admits. The refused ones keep asking."""
    library = {"titles": 4, "duration_s": [120, 120], "bitrate_mbit": [2, 2], "ladder": None, "audio_tracks": None}
    viewers = {"count": OFFERED_VIEWER_COUNT, "ramp_s": 4, "players": {"library": 1}}
    run = LoadRun(directory, duration_s=600, library=library | {"vbr_peak_ratio": 1}, viewers=viewers)
    flags = run.ingest_library(cluster)
    history = directory / "history.log"
    command = make_command("play", run.directory.scenario, "--output", history, *flags, program="stripecast-load")
    with subprocess.Popen(command) as process:
        try:

            def is_full() -> bool:
                admitted_count = cluster.get_status()["groups"][0]["admitted_viewers"]
                return admitted_count > OFFERED_VIEWER_COUNT / 2 and " refused " in history.read_text()

            wait_until(is_full, "the group refuses viewers", 60)
            yield
            assert process.poll() is None
        finally:
            process.kill()


class FaultInjector:
    """Strikes the server that sends a chosen video unit, in the middle of its response."""

    def __init__(self, cluster: LocalCluster, network: EmulatedNetwork, page: LoaderPage) -> None:
        self._cluster, self._network, self._page = cluster, network, page
        self._track = page.get_video_track()

    @contextmanager
    def inject_fault(self, fault: str, unit: int) -> Iterator[None]:
        """Waits at the end until the server works again."""
        status = self._cluster.get_status()
        urls = {node["pid"]: self._cluster.read_config(node["name"])["public_url"] for node in status["nodes"]}
        urls |= {gateway["pid"]: gateway["url"] for gateway in status["gateways"]}
        pids = {urlsplit(url).port: pid for pid, url in urls.items()}
        struck_ports: list[int] = []
        pause_timer = threading.Timer(PAUSE_S, lambda: end_pause(struck_ports[0]))

        def end_pause(port: int) -> None:
            os.kill(pids[port], signal.SIGCONT)
            self._network.silent_ports.discard(port)

        # The proxy has already read the rest of the response, so it must withhold that too.
        def strike_server(port: int) -> None:
            struck_ports.append(port)
            if fault == "kill":
                os.kill(pids[port], signal.SIGKILL)
                return self._network.drop_connections(port)
            self._network.silent_ports.add(port)
            if fault == "pause":
                os.kill(pids[port], signal.SIGSTOP)
                pause_timer.start()

        def set_trigger(port: int) -> None:
            self._network.set_trigger(port, FAULT_OFFSET, lambda: strike_server(port))

        self._page.intercept_unit(self._track, unit, set_trigger)
        yield
        assert struck_ports, f"no response for unit {unit} was interrupted"
        if fault == "pause":
            pause_timer.join()
        self._network.silent_ports.clear()
        if fault == "kill":
            self._cluster.up()
        wait_for_ready_groups(self._cluster)
        resumed = [request for request in self._page.list_requests(f"/{self._track}/{unit}\\b") if request["range"]]
        assert resumed and int(resumed[0]["range"][len("bytes=") : -1]) > FAULT_OFFSET / 2, f"{fault} of unit {unit}"


@pytest.mark.long
@pytest.mark.parametrize("delivery", ["direct", "gateway"])
@pytest.mark.parametrize("rate_mbit", [20, 6])
@pytest.mark.parametrize("library", LIBRARIES)
def test_no_freeze_or_skip_through_faults(
    start_cluster: StartCluster,
    loader_project: Path,
    film: Path,
    tmp_path: Path,
    library: str,
    rate_mbit: float,
    delivery: str,
) -> None:
    cluster = start_cluster(spares=0, gateways=2, link_mbit=LINK_MBIT, with_tls=True)
    url = ingest_film(cluster, film)
    # The page resumes this stream, which keeps its reservation while the others fill the group.
    reserved = cluster.request("POST", url.replace("master.m3u8", "playbacks"), {"delivery": delivery}, role=None).json
    position_url = urljoin(url, reserved["url"] + "position")
    assert cluster.request("POST", position_url, {"position_s": 0, "state": "paused"}, role=None).status == 200
    network = EmulatedNetwork(rate_mbit, round_trip_s=0.08)
    with open_loader_page(loader_project, network) as page, fill_group(cluster, tmp_path / "load"):
        page.start_playback(library, url, streamId=reserved["stream_id"], delivery=delivery)
        page.wait_for_position(1)
        injector = FaultInjector(cluster, network, page)
        for fault in FAULTS:
            # In the steady state: the first unit that the library cannot have requested yet.
            unit = int(page.get_position_s() / SEGMENT_S) + 4
            with injector.inject_fault(fault, unit):
                page.wait_for_position((unit + 1) * SEGMENT_S + 0.5)
            # The second segment after a seek.
            unit = int(page.get_position_s() / SEGMENT_S) + 8
            with injector.inject_fault(fault, unit + 1):
                page.evaluate_script(f"seekTo({unit * SEGMENT_S + 0.1})")
                page.wait_for_position((unit + 2) * SEGMENT_S + 0.5)
        verdict = page.judge_frames()
        print(verdict)
        assert verdict.defects == [] and max(verdict.waits_s) <= MAX_WAIT_S
        assert page.evaluate_script("log.maxBufferSeconds") <= MAX_BUFFER_S
    gateway_bytes = sum(network.byte_counts[urlsplit(url).port or 0] for url in cluster.gateway_urls)
    gateway_share = gateway_bytes / network.byte_counts.total()
    assert gateway_share < 0.1 if delivery == "direct" else gateway_share == 1
