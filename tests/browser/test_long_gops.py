"""The player page seeks and resumes inside a GOP that has several segments, judged by the frames that it presents."""

import itertools
from pathlib import Path
from typing import cast

import pytest
from selenium.webdriver import Chrome
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.fixture_types import StartCluster
from tests.support.media_samples import AAC, H264, encode_media

ENCODING = f"{H264} {AAC} -r 15 -bf 3"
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
MAX_START_ERROR_S = 1
# A dropped segment lasts at least 6 s. The margin is for frames that a busy host does not present.
MAX_FRAME_STEP_S = 4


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


def test_dash_seek_lands_on_its_target_while_the_audio_is_late(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{ENCODING} -g 450 -s 160x90", 120), "--title", TITLE)
    page = PlayerPage(browser, cluster, "dash")
    # The skip that dash.js makes when it has the video of the next GOP, before any of its audio.
    browser.execute_script(
        FRAME_SCRIPT + 'video.addEventListener("seeking", () => video.currentTime = 90, {once: true})'
    )
    seek_page(page, 78)
    assert_presents_frames(page, 78, 80)
