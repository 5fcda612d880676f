"""The loader after `close()`, at the closing of the page, in a long outage, and after a skip or a change of speed."""

import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import LIBRARIES, SEGMENT_S, LoaderPage, encode_film, open_loader_page
from tests.browser.player_page import TITLE, PlayerPage
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import count_reservations, ingest_film, look_up_stream
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until

# All clocks and timers of the page run `speed` times as fast, and its requests fail while `isOffline` is set.
OUTAGE_SCRIPT = """
const [getTime, setTimer, sendRequest] = [performance.now.bind(performance), setTimeout, fetch];
let [speed, realMs, pageMs] = [1, getTime(), getTime()];
performance.now = () => pageMs + speed * (getTime() - realMs);
window.setTimeout = (callback, delayMs = 0, ...rest) => setTimer(callback, delayMs / speed, ...rest);
window.setOffline = (isOffline) => [pageMs, realMs, speed] = [performance.now(), getTime(), isOffline ? 50 : 1];
window.fetch = (url, options) => speed > 1 ? Promise.reject(new TypeError("offline")) : sendRequest(url, options);
"""
# Plays at four times the speed, and answers each report at once, so that their intervals do not depend on the cluster.
REPORT_SCRIPT = """
const sendRequest = fetch;
window.reports = [];
window.fetch = async (url, options) =>
  `${url}`.endsWith("/position") ? (reports.push(options.body), new Response("{}")) : sendRequest(url, options);
video.playbackRate = 4;
"""


@pytest.fixture(scope="module")
def film(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return encode_film(tmp_path_factory.mktemp("film") / "film.mp4", 90, bitrate_mbit=0.3)


@pytest.fixture
def page(loader_project: Path) -> Iterator[LoaderPage]:
    with open_loader_page(loader_project, EmulatedNetwork(20, round_trip_s=0.01)) as loader_page:
        yield loader_page


@pytest.fixture
def cluster(start_cluster: StartCluster) -> LocalCluster:
    return start_cluster(group_size=3, spares=0)


@pytest.mark.parametrize("library", LIBRARIES)
def test_closed_playback_sends_no_request(cluster: LocalCluster, film: Path, page: LoaderPage, library: str) -> None:
    page.start_playback(library, ingest_film(cluster, film))
    page.wait_for_position(0.5)
    close_time_ms = page.evaluate_script("playback.close().then(() => performance.now())")
    # The library plays on, and has asked for more when its buffer is empty.
    wait_until(lambda: page.evaluate_script("video.buffered.end(0) - video.currentTime < 0.5"), "the buffer ends", 30)
    script = f"performance.getEntriesByType('resource').filter(({{startTime}}) => startTime > {close_time_ms})"
    assert page.evaluate_script(f"{script}.map(({{name}}) => name).filter((url) => !url.includes('favicon'))") == []
    assert page.evaluate_script("log.errors") == []
    assert look_up_stream(cluster, page.evaluate_script("playback.streamId"))["state"] == "stopped"


def test_leaving_the_page_ends_a_pause_after_its_gateway_died(
    start_cluster: StartCluster, film: Path, page: LoaderPage
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    first_tab = page.browser.current_window_handle
    url = page.browser.current_url
    page.browser.switch_to.new_window("tab")
    page.browser.get(url)
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(0.5)
    stream_id = page.evaluate_script("(video.pause(), playback.streamId)")
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "paused", "the pause is stored")
    port = urlsplit(page.list_requests("/position$")[-1]["url"]).port
    [pid] = [gateway["pid"] for gateway in cluster.get_status()["gateways"] if urlsplit(gateway["url"]).port == port]
    kill_process(pid)
    page.browser.close()
    page.browser.switch_to.window(first_tab)
    page.browser.get(url)
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "stopped", "the stop is stored", 30)
    wait_until(lambda: count_reservations(cluster) == [0], "the reservation ends", 30)


@pytest.mark.parametrize("library", LIBRARIES)
def test_playback_continues_after_a_long_outage(
    cluster: LocalCluster, film: Path, page: LoaderPage, library: str
) -> None:
    page.browser.execute_script(OUTAGE_SCRIPT)
    page.start_playback(library, ingest_film(cluster, film))
    page.wait_for_position(0.5)
    page.evaluate_script("setOffline(true)")
    wait_until(lambda: page.evaluate_script("video.buffered.end(0) - video.currentTime < 0.5"), "the buffer ends", 30)
    end_ms = page.evaluate_script("performance.now()") + 400_000
    wait_until(lambda: page.evaluate_script("performance.now()") > end_ms, "400 s have passed in the page", 30)
    page.evaluate_script("setOffline(false)")
    page.wait_for_position(page.get_position_s() + 4)
    assert page.evaluate_script("log.errors") == []


@pytest.mark.parametrize("action", ["video.currentTime += 2.5", "video.playbackRate = 3"])
def test_failover_follows_an_advanced_deadline(
    cluster: LocalCluster, film: Path, page: LoaderPage, action: str
) -> None:
    """The video is paused and the request is held, so the deadline depends on no timing but that of the action."""
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(0.5)
    script = """
    const [pattern, sendRequest] = [new RegExp(`/${arguments[0]}/6\\\\?`), fetch];
    window.unitRequests = [];
    window.fetch = (url, options) => {
      if (!pattern.test(url)) return sendRequest(url, options);
      if (unitRequests.push({url, timeMs: performance.now()}) > 1) return sendRequest(url, options);
      video.pause();
      video.addEventListener("seeking", () => window.actionMs ??= performance.now());
      video.addEventListener("ratechange", () => window.actionMs ??= performance.now());
      setTimeout(() => { ACTION; window.leadMs = 1000 * Math.max(0, 12 - video.currentTime) / video.playbackRate; });
      return new Promise(() => undefined);
    };
    """
    page.browser.execute_script(script.replace("ACTION", action), page.get_video_track())
    wait_until(lambda: page.evaluate_script("unitRequests.length > 1"), "another node is asked", 60)
    request, action_ms, lead_ms = page.evaluate_script("[unitRequests[1], actionMs, leadMs]")
    query = parse_qs(urlsplit(request["url"]).query)
    assert "avoid" in query
    assert int(query["deadline_ms"][0]) <= max(0, action_ms + lead_ms - request["timeMs"]) + 100


def assert_reports_each_unit(bodies: list[str]) -> None:
    """The median step tolerates the delays of a busy host. With one report a second, it is 4 s."""
    positions_s = [report["position_s"] for report in map(json.loads, bodies) if report["position_s"] > 8]
    steps_s = sorted(later - earlier for earlier, later in itertools.pairwise(positions_s))
    assert steps_s[len(steps_s) // 2] < 1.5 * SEGMENT_S, positions_s


def test_loader_reports_each_unit_at_a_high_speed(cluster: LocalCluster, film: Path, page: LoaderPage) -> None:
    page.evaluate_script("bufferTargetSeconds = 60")
    page.start_playback("hls", ingest_film(cluster, film))
    page.wait_for_position(0.5)
    page.browser.execute_script(REPORT_SCRIPT)
    page.wait_for_position(40)
    assert_reports_each_unit(page.evaluate_script("reports"))


def test_page_reports_each_unit_at_a_high_speed(cluster: LocalCluster, film: Path, browser: WebDriver) -> None:
    cluster.run("ingest", film, "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    browser.execute_script(REPORT_SCRIPT)
    page.wait_for("video.currentTime > 40")
    assert_reports_each_unit(page.evaluate_script("reports"))
