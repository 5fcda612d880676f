"""The player page seeks and resumes inside a GOP that has several segments, judged by the frames that it presents."""

import itertools
import time
from pathlib import Path
from typing import cast

import pytest
from selenium.webdriver import ActionChains, Chrome
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, TWO_TONES, PlayerPage
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.previews import LEVELS_PER_SECOND, encode_clock_film

ENCODING = f"{H264} {AAC} -r 15 -bf 3"
FILM_DURATION_S = 150
# Records the media time of each frame that the viewer sees.
FRAME_SCRIPT = """
window.frameTimes = [];
const recordFrame = (now, {mediaTime}) => {
  const precedesSeek = frameTimes.length === 0 && Math.abs(mediaTime - window.timeBeforeSeek) < 1;
  if (!precedesSeek && video.checkVisibility({visibilityProperty: true})) frameTimes.push(mediaTime);
  video.requestVideoFrameCallback(recordFrame);
};
video.requestVideoFrameCallback(recordFrame);
"""
# hls.js starts with the lowest rendition and then chooses the highest, whatever bandwidth it measures on a busy host.
UPSWITCH_SCRIPT = """
addEventListener("DOMContentLoaded", () => {
  Object.assign(Hls.DefaultConfig, {startLevel: 0, abrBandWidthFactor: 1000, abrBandWidthUpFactor: 1000});
});
"""
# Delays all requests for media until `releaseMedia()`, so that a seek stays incomplete.
HOLD_SCRIPT = r"""
const sendRequest = fetch;
const release = new Promise((resolve) => window.releaseMedia = resolve);
window.fetch = async (url, options) => {
  if (/\/units\/|\.m4s/.test(url)) await release;
  return sendRequest(url, options);
};
"""
# Longer than a viewer's pause between two seeks, and than any delay with which the page might react to the first.
SEEK_INTERVAL_S = 1.3
MAX_START_ERROR_S = 1
# A dropped segment lasts at least 6 s. The margin is for frames that a busy host does not present.
MAX_FRAME_STEP_S = 4


@pytest.fixture(scope="module")
def film(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return encode_media(tmp_path_factory.mktemp("film") / "film.mp4", f"{ENCODING} -g 450 -s 160x90", FILM_DURATION_S)


@pytest.fixture
def film_cluster(start_cluster: StartCluster, film: Path) -> LocalCluster:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", film, "--title", TITLE)
    return cluster


def assert_presents_frames(page: PlayerPage, start_s: float, end_s: float) -> None:
    """Plays until `end_s`, at four times the speed after the first frames."""
    page.wait_for("frameTimes.length > 2")
    page.evaluate_script("video.playbackRate = 4")
    page.wait_for(f"frameTimes.at(-1) >= {end_s}")
    times = page.evaluate_script("video.playbackRate = 1, frameTimes")
    assert times[0] == pytest.approx(start_s, abs=MAX_START_ERROR_S)
    assert max(abs(later - earlier) for earlier, later in itertools.pairwise(times)) < MAX_FRAME_STEP_S, times


def seek_page(page: PlayerPage, target_s: float) -> None:
    page.evaluate_script(f"window.timeBeforeSeek = video.currentTime, frameTimes = [], video.currentTime = {target_s}")


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_seek_and_resume_land_on_their_target(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{ENCODING} -g 450 -s 160x90", 180), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    # Segments start 0, 12 and 24 s after each keyframe. The targets are: in a second segment; just before a keyframe;
    # on a keyframe; in the buffer; in a first segment; in a range that was buffered earlier; in the last GOP.
    for target_s, end_s in (78, 86), (119, 122), (30, 44), (35, 56), (122, 123), (50, 62), (166, 167):
        seek_page(page, target_s)
        assert_presents_frames(page, target_s, end_s)

    # A position is stored as its unit, which lasts 2 s.
    position_s = page.evaluate_script("video.pause(), video.currentTime") // 2 * 2
    browser.get("about:blank")
    page = PlayerPage(browser, cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    assert_presents_frames(page, position_s, 176)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_quality_changes_lose_no_frames(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    encodes = [
        encode_media(tmp_path / f"{size}.mp4", f"{ENCODING} -g 450 -s {size} {rate}", 120)
        for size, rate in (
            ("160x90", ""),
            ("320x180", "-b:v 2M -minrate 2M -bufsize 2M -maxrate 2M -crf -1 -nal-hrd cbr"),
        )
    ]
    cluster.run("ingest", *encodes, "--title", TITLE)
    cast(Chrome, browser).execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": UPSWITCH_SCRIPT})
    page = PlayerPage(browser, cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    assert_presents_frames(page, page.evaluate_script("video.currentTime"), 34)
    assert page.evaluate_script("video.videoHeight") == 180
    seek_page(page, 78)
    assert_presents_frames(page, 78, 79)
    page.select_option("quality", "90p")
    assert_presents_frames(page, 78, 92)
    assert page.evaluate_script("video.videoHeight") == 90


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_film_that_is_cut_inside_a_gop_starts_at_the_cut_and_seeks(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    """The edit list hides 17 s of the first GOP, so the first keyframe after time 0 is at 8 s."""
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_media(tmp_path / "film.mp4", f"{ENCODING} -r 10 -g 250 -s 160x90 -output_ts_offset -17", 110)
    cluster.run("ingest", film, "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    assert page.evaluate_script("video.buffered.start(0)") < 0.1
    browser.execute_script(FRAME_SCRIPT)
    assert_presents_frames(page, page.evaluate_script("video.currentTime"), 10)
    for target_s, end_s in (69, 77), (22, 30):
        seek_page(page, target_s)
        assert_presents_frames(page, target_s, end_s)


def test_dash_seek_lands_on_its_target_while_the_audio_is_late(film_cluster: LocalCluster, browser: WebDriver) -> None:
    """dash.js skips to the next GOP as soon as it has that video, if the browser has dropped the target's."""
    page = PlayerPage(browser, film_cluster, "dash")
    script = """return (async () => {
      const urls = performance.getEntriesByType("resource").map(({name}) => name);
      const mapUrls = urls.filter((url) => url.endsWith("map.json"));
      const maps = await Promise.all(mapUrls.map(async (url) => (await fetch(url)).json()));
      const {track} = maps.find(({kind}) => kind === "audio");
      const sendRequest = fetch;
      const release = new Promise((resolve) => window.releaseMedia = resolve);
      window.fetch = async (url, options) => (url.includes(track) && await release, sendRequest(url, options));
    })()"""
    browser.execute_script(script)
    browser.execute_script(FRAME_SCRIPT)
    seek_page(page, 78)
    time.sleep(SEEK_INTERVAL_S)
    page.evaluate_script("releaseMedia()")
    assert_presents_frames(page, 78, 80)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_seek_back_from_the_end(film_cluster: LocalCluster, browser: WebDriver, engine: str) -> None:
    page = PlayerPage(browser, film_cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    seek_page(page, 136)
    assert_presents_frames(page, 136, 137)
    page.wait_for("video.buffered.end(video.buffered.length - 1) > 149")
    seek_page(page, 40)
    assert_presents_frames(page, 40, 44)

    seek_page(page, 148)
    page.wait_for("video.ended")
    seek_page(page, 70)
    page.wait_for("!video.seeking")
    page.evaluate_script("void video.play()")
    assert_presents_frames(page, 70, 74)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_seek_back_to_the_segment_before_a_pre_roll_loses_no_frames(
    film_cluster: LocalCluster, browser: WebDriver, engine: str
) -> None:
    """The segment from 72 s overwrites the pre-roll at 84 s, and so removes all frames up to the keyframe at 90 s."""
    page = PlayerPage(browser, film_cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    seek_page(page, 86)
    page.wait_for("frameTimes.at(-1) >= 91")
    seek_page(page, 80)
    # At four times the speed, a busy host can deliver the next segment too late.
    page.wait_for("frameTimes.length > 2 && frameTimes.at(-1) >= 86")
    times = page.evaluate_script("frameTimes")
    assert times[0] == pytest.approx(80, abs=MAX_START_ERROR_S)
    assert max(abs(later - earlier) for earlier, later in itertools.pairwise(times)) < MAX_FRAME_STEP_S, times


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_latest_seek_wins(film_cluster: LocalCluster, browser: WebDriver, engine: str) -> None:
    page = PlayerPage(browser, film_cluster, engine)
    browser.execute_script(FRAME_SCRIPT + HOLD_SCRIPT)
    seek_page(page, 88)
    time.sleep(SEEK_INTERVAL_S)
    page.evaluate_script("video.currentTime = 50")
    page.evaluate_script("releaseMedia()")
    assert_presents_frames(page, 50, 56)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_drag_of_the_browsers_bar_may_rest_in_a_long_gop(
    film_cluster: LocalCluster, browser: WebDriver, engine: str
) -> None:
    page = PlayerPage(browser, film_cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    seek_page(page, 110)
    assert_presents_frames(page, 110, 111)
    browser.execute_script(HOLD_SCRIPT)
    video = browser.find_element(By.ID, "video")

    actions = ActionChains(browser)

    def move_to_time(seconds: float) -> ActionChains:
        # The bar of Chromium's controls has a margin of 16 px, and is 22 px above the lower edge.
        x_offset = (video.size["width"] - 32) * (seconds / FILM_DURATION_S - 0.5)
        return actions.move_to_element_with_offset(video, int(x_offset), video.size["height"] // 2 - 22)

    move_to_time(110).pause(0.5).click_and_hold()
    move_to_time(80).pause(SEEK_INTERVAL_S)
    move_to_time(20).release().perform()
    target_s = page.evaluate_script("frameTimes = [], releaseMedia(), video.currentTime")
    assert target_s == pytest.approx(20, abs=3)
    assert_presents_frames(page, target_s, 26)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_player_stays_usable_during_a_seek(film_cluster: LocalCluster, browser: WebDriver, engine: str) -> None:
    page = PlayerPage(browser, film_cluster, engine)
    browser.execute_script(FRAME_SCRIPT + HOLD_SCRIPT)
    seek_page(page, 88)
    time.sleep(SEEK_INTERVAL_S)
    assert page.evaluate_script("[video.checkVisibility({visibilityProperty: true}), video.currentTime]") == [True, 88]
    browser.find_element(By.ID, "video").click()
    page.wait_for("video.paused")
    page.evaluate_script("releaseMedia()")
    page.wait_for("frameTimes.length > 0 && !video.seeking")
    assert page.evaluate_script("[frameTimes.at(-1), video.paused]") == [pytest.approx(88, abs=0.3), True]


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_paused_seek_to_the_start_of_a_segment_shows_its_picture(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    """The frames of the pre-roll have almost the target's time, so only the picture tells them apart."""
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", encode_clock_film(tmp_path / "film.mp4", 61, "-g 750 -bf 0 -s 160x90"), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    browser.execute_script(FRAME_SCRIPT + "video.pause()")
    seek_page(page, 54)
    page.wait_for("frameTimes.length > 0 && !video.seeking")
    script = """
    const context = new OffscreenCanvas(1, 1).getContext("2d");
    context.drawImage(video, 0, 0, 1, 1);
    return context.getImageData(0, 0, 1, 1).data[1];
    """
    assert browser.execute_script(script) / LEVELS_PER_SECOND == pytest.approx(54, abs=2)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_chosen_audio_track_replaces_a_long_buffer(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{TWO_TONES} -r 15 -bf 3 -g 450", 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.wait_for("Math.abs(measureFrequency() - 440) < 50")
    page.wait_for("video.buffered.end(0) - video.currentTime > 12 && (video.playbackRate = 0.5)")
    browser.execute_script(FRAME_SCRIPT)
    page.select_option("audio", "French")
    choice_s = page.evaluate_script("video.currentTime")
    page.wait_for("Math.abs(measureFrequency() - 3000) < 50 && (window.toneTime ??= video.currentTime)")
    assert page.evaluate_script("toneTime") < choice_s + 6
    assert_presents_frames(page, page.evaluate_script("frameTimes[0]"), choice_s + 20)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_position_beyond_a_shorter_version_is_not_resumed(
    film_cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    page = PlayerPage(browser, film_cluster, engine)
    browser.execute_script(FRAME_SCRIPT)
    seek_page(page, 102)
    assert_presents_frames(page, 102, 103)
    assert "resume at 1:4" in browser.find_element(By.CSS_SELECTOR, "#titles small").text
    browser.get("about:blank")
    film_cluster.run("ingest", encode_media(tmp_path / "short.mp4", ENCODING, 12), "--title", TITLE, "--replace")
    browser.get(issue_url(film_cluster, "--page", "--all-titles"))
    page.wait_for("document.querySelector('#titles small')")
    assert browser.find_element(By.CSS_SELECTOR, "#titles small").text == "0:12"
    browser.execute_script(f"document.getElementById('format').value = '{engine}';" + FRAME_SCRIPT)
    browser.find_element(By.CSS_SELECTOR, "#titles button").click()
    assert_presents_frames(page, 0, 3)
