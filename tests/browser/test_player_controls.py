"""The player page's menus, keys and messages."""

import signal

import pytest
from selenium.webdriver import ActionChains, Keys

from tests.browser.player_page import TITLE, TWO_TONES, PlayerPage
from tests.support.hls_client import issue_url
from tests.support.media_samples import encode_media
from tests.support.polling import wait_until

SHOWN_CUES = """[...video.textTracks].filter((track) => track.mode === "showing")
  .flatMap((track) => [...(track.activeCues ?? [])]).map((cue) => cue.text.trim()).join()"""


def ingest_film(cluster, directory, *subtitle_tags):
    """The film has English and French audio. Each subtitle file shows its tags throughout."""
    for tags in subtitle_tags:
        cues = (f"1\n00:00:{second:02},000 --> 00:00:{second:02},990\n{tags}\n\n" for second in range(59))
        (directory / f"film.{tags}.srt").write_text("".join(cues))
    cluster.run("ingest", encode_media(directory / "film.mkv", TWO_TONES, 60), "--title", TITLE)


def wait_for_cue(page, text):
    page.wait_for(f"{SHOWN_CUES} === {text!r}")


def wait_for_message(browser, text):
    wait_until(lambda: text in browser.execute_script("return messages.innerText"), f"the page says {text!r}", 10)


def click_first_card(browser, url):
    browser.get(url)
    wait_until(lambda: browser.find_elements("css selector", "#titles button"), "the catalog loads")[0].click()


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_forced_subtitles_of_the_audio_are_shown_while_others_are_off(cluster, browser, tmp_path, engine):
    ingest_film(cluster, tmp_path, "en", "en.forced", "en.sdh", "fr.forced")
    page = PlayerPage(browser, cluster, engine)
    wait_for_cue(page, "en.forced")
    labels = page.evaluate_script("[...subtitles.options].map((option) => option.text).sort()")
    assert labels == ["English", "English (SDH)", "English (forced)", "French (forced)", "Off"]
    page.select_option("audio", "French")
    wait_for_cue(page, "fr.forced")
    page.select_option("subtitles", "English (SDH)")
    page.select_option("audio", "English")
    wait_for_cue(page, "en.sdh")
    page.select_option("subtitles", "Off")
    wait_for_cue(page, "en.forced")


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_subtitles_of_the_elements_menu_replace_the_default_and_survive_a_restart(cluster, browser, tmp_path, engine):
    ingest_film(cluster, tmp_path, "de.default", "fr")
    page = PlayerPage(browser, cluster, engine)
    wait_for_cue(page, "de.default")
    page.evaluate_script("[...video.textTracks].map((t) => t.mode = t.language === 'fr' ? 'showing' : 'disabled')")
    wait_for_cue(page, "fr")
    page.select_option("audio", "French")
    page.evaluate_script("video.addEventListener('loadeddata', () => window.hasRestarted = true)")
    page.evaluate_script("video.currentTime += 1")
    page.wait_for("window.hasRestarted")
    page.wait_for_progress(1)
    wait_for_cue(page, "fr")


def test_right_key_seeks_after_a_choice(cluster, browser, tmp_path):
    ingest_film(cluster, tmp_path, "de", "fr")
    page = PlayerPage(browser, cluster, "hls")
    page.select_option("subtitles", "German")
    start_s = page.evaluate_script("(video.pause(), subtitles.focus(), video.currentTime)")
    ActionChains(browser).send_keys(Keys.ARROW_RIGHT).perform()
    assert page.evaluate_script("video.currentTime") == pytest.approx(start_s + 5, abs=0.2)
    assert page.evaluate_script("subtitles.selectedOptions[0].text") == "German"


def test_long_track_name_fits_a_phone(cluster, browser, tmp_path):
    ingest_film(cluster, tmp_path, "en." + "Signs and songs " * 10)
    browser.execute_cdp_cmd(
        "Emulation.setDeviceMetricsOverride", {"width": 360, "height": 700, "deviceScaleFactor": 1, "mobile": False}
    )
    page = PlayerPage(browser, cluster, "hls")
    page.wait_for("subtitles.length === 2")
    assert page.evaluate_script("document.documentElement.scrollWidth") <= 360


def test_page_plays_without_site_storage(cluster, browser, tmp_path):
    ingest_film(cluster, tmp_path)
    script = "Object.defineProperty(window, 'localStorage', {get() { throw new DOMException('', 'SecurityError'); }})"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": script})
    page = PlayerPage(browser, cluster, "hls")
    page.wait_for_progress(2)
    assert page.evaluate_script("messages.innerText") == ""
    assert "resume at" in page.evaluate_script("titles.innerText")


def test_slow_start_shows_a_message_that_escape_dismisses(cluster, browser, tmp_path):
    ingest_film(cluster, tmp_path)
    browser.get(issue_url(cluster, "--page", "--all-titles"))
    card = wait_until(lambda: browser.find_elements("css selector", "#titles button"), "the catalog loads")[0]
    cluster.signal_process("headend-0", signal.SIGSTOP)
    try:
        card.click()
        wait_for_message(browser, "is starting")
        assert browser.switch_to.active_element.text == "Cancel"
        ActionChains(browser).send_keys(Keys.ESCAPE).perform()
        assert browser.execute_script("return messages.innerText") == ""
        assert browser.switch_to.active_element == card
    finally:
        cluster.signal_process("headend-0", signal.SIGCONT)


def test_limit_of_link_is_named(start_cluster, browser, tmp_path):
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1})
    ingest_film(cluster, tmp_path)
    url = issue_url(cluster, "--page", "--all-titles")
    click_first_card(browser, url)
    wait_until(lambda: browser.execute_script("return video.currentTime > 0.5"), "the first tab plays")
    browser.execute_script("video.pause(); localStorage.clear(); Storage.prototype.setItem = () => {}")
    browser.switch_to.new_window("tab")
    click_first_card(browser, url)
    wait_for_message(browser, "This link is playing on too many devices")


def test_link_of_deleted_title_says_so(cluster, browser, tmp_path):
    ingest_film(cluster, tmp_path)
    url = issue_url(cluster, "--page", "--", TITLE)
    cluster.run("delete", "--", TITLE)
    browser.get(url)
    wait_for_message(browser, "The title of this link has been removed")
