"""What the viewer does while the player page's engine starts, or while the gateway is down, is not lost."""

from pathlib import Path

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, TWO_TONES, PlayerPage
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import look_up_stream
from tests.support.media_samples import encode_media
from tests.support.polling import wait_until

GET_STREAM_ID = "JSON.parse(Object.entries(localStorage).find(([key]) => key.includes('stripecast'))[1]).streamId"
IS_VISIBLE = "video.checkVisibility({visibilityProperty: true})"


def restart_engine_without_media(page: PlayerPage, engine: str, held_suffix: str) -> None:
    """The engine's requests for files with `held_suffix` wait until `release_media`."""
    page.browser.execute_script(
        """
        window.heldRequests = [];
        const [engine, suffix] = arguments;
        const send = fetch;
        window.fetch = async (url, options) => {
          const isHeld = String(url).endsWith(suffix) || (suffix === ".m4s" && String(url).includes("/units/"));
          if (window.heldRequests && isHeld) await new Promise((resolve) => heldRequests.push(resolve));
          return send(url, options);
        };
        document.getElementById("format").value = engine;
        document.getElementById("format").dispatchEvent(new Event("change"));
        """,
        engine,
        held_suffix,
    )
    page.wait_for("heldRequests.length > 0 && video.readyState <= video.HAVE_METADATA")


def release_media(page: PlayerPage) -> None:
    page.browser.execute_script("for (const release of heldRequests) release(); heldRequests = null")
    page.wait_for("video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking")


@pytest.mark.parametrize("engine, held_suffix", [("hls", "master.m3u8"), ("hls", ".m4s"), ("dash", "init.mp4")])
def test_keys_and_choices_during_a_start_of_the_engine_apply_to_the_position(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str, held_suffix: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", TWO_TONES, 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.evaluate_script("video.pause(), video.currentTime = 50.5")
    page.wait_for("!video.seeking")
    stream_id = page.evaluate_script(GET_STREAM_ID)

    restart_engine_without_media(page, engine, held_suffix)
    browser.find_element(By.ID, "video").send_keys(Keys.RIGHT, Keys.RIGHT, Keys.LEFT, Keys.RIGHT)
    release_media(page)
    assert page.evaluate_script("video.currentTime") == pytest.approx(60.5, abs=0.1)
    wait_until(lambda: round(look_up_stream(cluster, stream_id)["position_s"]) == 60, "the position is stored")

    restart_engine_without_media(page, engine, held_suffix)
    page.select_option("audio", "French")
    release_media(page)
    page.evaluate_script("void video.play()")
    page.wait_for("Math.abs(measureFrequency() - 3000) < 50")


def test_paused_page_repeats_a_failed_report(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.wait_for("video.currentTime > 5")
    stream_id = page.evaluate_script(GET_STREAM_ID)
    cluster.kill_all("gateways")
    page.evaluate_script("video.pause(), video.currentTime = 0.5")
    page.wait_for("!video.seeking")
    cluster.up()

    def has_stored_pause() -> bool:
        stream = look_up_stream(cluster, stream_id)
        return (round(stream["position_s"]), stream["state"]) == (0, "paused")

    wait_until(has_stored_pause, "the pause is stored")


def test_resume_follows_a_rewind_that_no_gateway_has_received(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.evaluate_script("video.currentTime = 40")
    page.wait_for("video.currentTime > 42")
    cluster.kill_all("gateways")
    page.evaluate_script("video.pause(), video.currentTime = 10")
    page.wait_for("titles.innerText.includes('resume at 0:10')")
    browser.get("about:blank")
    cluster.up()
    assert 8 <= PlayerPage(browser, cluster, "hls").get_start_position_s() <= 10.1


def test_page_of_a_revoked_stream_does_not_ask_for_a_new_link(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.wait_for("localStorage.length > 0")
    assert cluster.request("DELETE", f"/v1/streams/{page.evaluate_script(GET_STREAM_ID)}").status == 200
    page.wait_for_message("Your account is playing on too many devices, or your provider has stopped this playback")
    page.click_action("Try again")
    page.wait_for("!player.hidden && messages.innerText === ''")
    page.wait_for_progress()


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_pause_before_the_first_frame_of_an_engine_is_stored(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    stream_id = page.evaluate_script(GET_STREAM_ID)
    restart_engine_without_media(page, engine, ".m4s")
    # As in a browser that refuses to play without a gesture.
    browser.execute_script("video.autoplay = false; video.pause(); video.play = () => Promise.reject(new Error())")
    release_media(page)
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "paused", "the pause is stored", timeout_s=10)


def test_hls_playback_starts_only_after_the_metadata_has_loaded(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    # The element reports no metadata until the test lets it, as when the browser loads it after the first fragment.
    browser.execute_script("Object.defineProperty(video, 'readyState', {value: 0, configurable: true})")
    restart_engine_without_media(page, "hls", "master.m3u8")
    browser.execute_script(
        """
        window.playCount = 0;
        video.play = async () => { ++playCount; };
        video.addEventListener("loadedmetadata", (event) => event.isTrusted && event.stopImmediatePropagation(), true);
        for (const send of heldRequests) send();
        heldRequests = null;
        """
    )
    page.wait_for("video.buffered.length > 0 && video.buffered.end(0) - video.buffered.start(0) > 3")
    assert page.evaluate_script("playCount") == 0
    browser.execute_script("delete video.readyState; video.dispatchEvent(new Event('loadedmetadata'))")
    assert page.evaluate_script("playCount") == 1


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_seek_before_the_first_frame_of_an_engine_is_stored(
    start_cluster: StartCluster, browser: WebDriver, make_film: MakeFilm, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(60), "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.evaluate_script("video.pause(), video.currentTime = 50.5")
    page.wait_for("!video.seeking")
    stream_id = page.evaluate_script(GET_STREAM_ID)
    restart_engine_without_media(page, engine, ".m4s")
    page.wait_for("video.duration > 0")
    page.evaluate_script("video.currentTime = 10.5")
    wait_until(
        lambda: round(look_up_stream(cluster, stream_id)["position_s"]) == 10, "the seek is stored", timeout_s=10
    )
    release_media(page)
    assert 9.9 < page.evaluate_script("video.currentTime") < 10.6


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_restart_and_resume_inside_a_long_gop_keep_the_position(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{TWO_TONES} -g 1500", 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.evaluate_script("video.playbackRate = 8")
    page.wait_for("video.currentTime > 40 && (video.pause(), video.playbackRate = 1)")
    position_s = page.evaluate_script("video.currentTime")
    assert position_s < 55

    page.evaluate_script("document.getElementById('format').dispatchEvent(new Event('change'))")
    page.wait_for(f"video.readyState >= video.HAVE_CURRENT_DATA && !video.seeking && {IS_VISIBLE}")
    state = page.evaluate_script("[video.currentTime, video.paused, video.muted, video.playbackRate]")
    assert state == [pytest.approx(position_s, abs=0.3), True, False, 1]

    stream_id = page.evaluate_script(GET_STREAM_ID)
    wait_until(
        lambda: abs(look_up_stream(cluster, stream_id)["position_s"] - position_s) < 2.3, "the position is stored"
    )
    browser.get("about:blank")
    page = PlayerPage(browser, cluster, engine)
    page.wait_for(f"{IS_VISIBLE} && (window.shownSeconds ??= video.currentTime)")
    assert page.evaluate_script("shownSeconds") == pytest.approx(position_s, abs=2.6)
    page.wait_for_progress()
