"""What the player page does when the service fails or refuses."""

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.cluster.fixture_types import MakeFilm, StartCluster
from tests.cluster.hls_client import HlsClient, issue_url
from tests.cluster.local_cluster import LocalCluster
from tests.cluster.polling import wait_until


def get_reserved_bitrate(cluster: LocalCluster) -> float:
    metrics = cluster.request("GET", f"{cluster.gateway_url}/metrics").body.decode()
    return float(metrics.partition("\nstripecast_gateway_reserved_bits_per_second ")[2].split()[0])


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_continues_after_an_outage(cluster: LocalCluster, browser: WebDriver, make_film: MakeFilm, engine: str) -> None:
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.wait_for_progress(3)
    cluster.down()
    page.wait_for_message("is interrupted. The service is not responding")
    page.wait_for("video.readyState < video.HAVE_FUTURE_DATA")
    stall_position_s = page.evaluate_script("video.currentTime")
    cluster.up()
    page.wait_for(f"video.currentTime > {stall_position_s + 3} && messages.innerText === ''")
    assert page.evaluate_script("video.played.start(0)") == pytest.approx(stall_position_s, abs=0.5)


def test_failed_and_repeated_clicks_keep_one_playback(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(settings={"gateway.link_mbit": 4.2})  # Enough for three playbacks.
    for title in (TITLE, "deleted", "second", "third"):
        cluster.run("ingest", make_film(60), "--title", title)
    page = PlayerPage(browser, cluster, "hls")
    assert page.evaluate_script("document.activeElement === video")
    playback_bitrate = wait_until(lambda: get_reserved_bitrate(cluster), "the gauge is updated")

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
