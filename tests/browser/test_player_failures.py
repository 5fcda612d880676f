"""What the player page does when the service fails or refuses."""

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.stored_files import corrupt_middle_stripe, flip_byte
from tests.support.stream_records import read_ended_streams, sum_metric


def get_reserved_bitrate(cluster: LocalCluster) -> float:
    return sum_metric(cluster, "gateways", "gateway_reserved_bits_per_second")


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_continues_after_an_outage(cluster: LocalCluster, browser: WebDriver, make_film: MakeFilm, engine: str) -> None:
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.wait_for_progress(3)
    cluster.down()
    page.wait_for_message("is interrupted. The service is not responding")
    page.wait_for("video.readyState < video.HAVE_FUTURE_DATA")
    stall_position_s = page.evaluate_script("video.currentTime")
    browser.execute_script("video.addEventListener('loadedmetadata', () => { monitor.hasRestarted = true; })")
    cluster.up()
    page.wait_for(f"video.currentTime > {stall_position_s + 3} && messages.innerText === ''")
    # Either the loader has continued, or the page has restarted the engine at the same position.
    assert page.evaluate_script("video.played.length") == 1
    has_restarted = page.evaluate_script("monitor.hasRestarted")
    expected_start_s = pytest.approx(stall_position_s, abs=0.5) if has_restarted else pytest.approx(0, abs=0.1)
    assert page.get_start_position_s() == expected_start_s


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_names_a_lost_unit_and_continues_when_it_returns(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm, engine: str
) -> None:
    cluster = start_cluster(group_size=4, spares=0)
    cluster.run("ingest", make_film(18), "--title", TITLE)
    flips = corrupt_middle_stripe(cluster)
    page = PlayerPage(browser, cluster, engine)
    page.wait_for_message("is interrupted. This part of it is damaged.")
    assert page.evaluate_script("video.currentTime") < 6.5
    for path, offset in flips:
        flip_byte(path, offset)
    page.wait_for("video.currentTime > 7 && messages.innerText === ''")


def test_names_the_window_of_a_closed_title(cluster: LocalCluster, browser: WebDriver, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.wait_for_progress()
    cluster.run("titles", "window", TITLE, "--until", "2020-06-01T00:00:00Z")
    page.wait_for_message("The title was available until")
    assert page.evaluate_script("messages.innerText").split()[-6:] == "provider whether it will return. Close".split()


def test_link_of_a_title_before_its_window_names_the_next_step(
    cluster: LocalCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster.run("ingest", make_film(10), "--title", "film")
    url = issue_url(cluster, "--page", "film")
    cluster.run("titles", "window", "film", "--from", "2999-06-01T00:00:00Z")
    browser.get(url)
    text: str = wait_until(lambda: browser.execute_script("return messages.innerText"), "the page shows a message")
    assert text.startswith("The title is not available before") and text.endswith("Come back then.")


def test_failed_and_repeated_clicks_keep_one_playback(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    # Enough for three playbacks, none of which is direct.
    cluster = start_cluster(settings={"gateway.link_mbit": 4.2, "node.public_url": ""})
    for title in (TITLE, "deleted", "second", "third"):
        cluster.run("ingest", make_film(60), "--title", title)
    page = PlayerPage(browser, cluster, "hls")
    assert page.evaluate_script("document.activeElement === video")
    # During its admission, the playback reserves only the share of a direct one.
    wait_until(lambda: get_reserved_bitrate(cluster) > 0.5e6, "the gauge has the admitted playback")
    playback_bitrate = get_reserved_bitrate(cluster)

    cluster.run("delete", "deleted")
    page.find_card("deleted").click()
    page.wait_for_message("“deleted” cannot start. It has been removed from the catalog. Choose another title.")
    page.wait_for_progress()

    cards = [page.find_card(title) for title in ("third", "third", "second", "second")]
    browser.execute_script("for (const card of arguments) card.click()", *cards)
    page.wait_for("player.innerText.includes('second') && video.played.length > 0 && messages.innerText === ''")
    page.find_card("second").click()
    page.wait_for_progress()
    wait_until(lambda: get_reserved_bitrate(cluster) == playback_bitrate, "one playback is reserved", timeout_s=8)

    other_viewers = [HlsClient(cluster, issue_url(cluster, "second")) for _ in range(2)]
    page.find_card("third").click()
    page.wait_for_message("“third” cannot start. The service is full. Keep this page open")
    page.wait_for_progress()
    other_viewers[0].report_position(0, "stopped")
    page.wait_for("player.innerText.includes('third') && video.played.length > 0 && messages.innerText === ''")
    assert page.evaluate_script("document.activeElement === video")


def test_old_tab_does_not_overwrite_a_newer_position(
    cluster: LocalCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster.run("ingest", make_film(60), "--title", TITLE)
    tabs = []
    for position_s in (10, 20, 40):
        browser.switch_to.new_window("window")
        tabs.append(browser.current_window_handle)
        page = PlayerPage(browser, cluster, "hls")
        page.evaluate_script(f"video.pause(), video.currentTime = {position_s}.5")
        page.wait_for(f"titles.innerText.includes('resume at 0:{position_s}') && !video.seeking")

    browser.switch_to.window(tabs[0])
    browser.get("about:blank")
    browser.switch_to.window(tabs[1])
    page.evaluate_script("void video.play()")
    page.wait_for_message("It was resumed in another tab")
    page.click_action("Try again")
    page.wait_for("video.played.length > 0")
    assert 38 <= page.get_start_position_s() <= 40.5


def test_reports_a_stall_with_its_position(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=5, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    for slot in (0, 1):
        cluster.kill_node(0, slot)
    page.wait_for_message("is interrupted")
    stall_position_s = page.evaluate_script("monitor.stalls.at(-1)")
    assert sum_metric(cluster, "gateways", "stalled_viewers") == 1
    cluster.up()
    page.wait_for(f"video.currentTime > {stall_position_s + 1}")
    browser.get("about:blank")

    [record] = wait_until(lambda: read_ended_streams(cluster, "gateway-0"), "the record is logged")
    assert (record["title"], record["end"]) == (TITLE, "closed")
    assert record["watched_s"] == pytest.approx(record["position_s"], abs=1)
    [stall] = [wait for wait in record["waits"] if wait["duration_s"] > 5]
    assert (stall["cause"], stall["position_s"]) == ("stall", pytest.approx(stall_position_s, abs=0.2))
