"""Thumbnails, chapters and posters in the player page and in Shaka Player."""

from pathlib import Path
from urllib.parse import urljoin

import pytest
from selenium.webdriver import ActionChains, Chrome, Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from tests.browser.loader_package import WEB_DIRECTORY
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.previews import (
    CHAPTER_TITLES,
    LEVELS_PER_SECOND,
    encode_clock_film,
    format_options,
    read_clock,
    write_detail_files,
)
from tests.support.scripted_page import ScriptedPage


@pytest.fixture
def cluster(start_cluster: StartCluster, tmp_path: Path) -> LocalCluster:
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_clock_film(tmp_path / "film.mp4")
    cluster.run("ingest", film, "--thumbnails", *format_options(write_detail_files(tmp_path)))
    return cluster


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_page_shows_previews_over_its_seek_bar(
    cluster: LocalCluster, browser: Chrome, engine: str, tmp_path: Path
) -> None:
    cluster.run("ingest", encode_clock_film(tmp_path / "plain.mp4", 6))
    browser.get(issue_url(cluster, "--page", "--all-titles"))
    page = ScriptedPage(browser)
    page.wait_for_condition("document.querySelector('#titles img')?.naturalHeight === 96")
    page.select_title("film", engine)
    page.wait_for_condition("video.currentTime > 0 && position.checkVisibility()")
    page.evaluate_script("video.pause()")

    slider = browser.find_element(By.ID, "position")
    ActionChains(browser).move_to_element_with_offset(
        slider, int(slider.size["width"] * (45.5 / 61 - 0.5)), 0
    ).perform()
    page.wait_for_condition("thumbnail.checkVisibility()")
    assert browser.find_element(By.ID, "preview-text").text == f"0:45 · {CHAPTER_TITLES[1]}"
    level = page.evaluate_script("thumbnail.getContext('2d').getImageData(100, 60, 1, 1).data[1]")
    assert level / LEVELS_PER_SECOND == pytest.approx(44, abs=0.9)
    browser.save_screenshot(str(tmp_path / "page.png"))
    ActionChains(browser).click().perform()
    page.wait_for_condition("Math.abs(video.currentTime - 45.5) < 0.3 && !video.seeking && chapter.selectedIndex === 1")

    menu = Select(browser.find_element(By.ID, "chapter"))
    assert [option.text for option in menu.options] == CHAPTER_TITLES
    menu.select_by_index(0)
    page.wait_for_condition("video.currentTime < 0.2 && !video.seeking")
    browser.find_element(By.ID, "video").send_keys(Keys.ARROW_RIGHT)
    page.wait_for_condition("video.currentTime > 0.3")

    page.select_title("plain", engine)
    page.wait_for_condition("video.duration < 7 && !position.checkVisibility() && !chapter.checkVisibility()")


@pytest.mark.parametrize("manifest", ["master.m3u8", "manifest.mpd"])
def test_shaka_finds_the_thumbnails_and_plays_the_iframes(
    cluster: LocalCluster, browser: Chrome, manifest: str, tmp_path: Path
) -> None:
    library = WEB_DIRECTORY / "node_modules/shaka-player/dist/shaka-player.compiled.js"
    (tmp_path / "index.html").write_text(
        f'<video id="video" muted autoplay></video><script src="{library.as_uri()}"></script>'
    )
    browser.get((tmp_path / "index.html").as_uri())
    thumbnail = browser.execute_script(
        """return (async () => {
          window.player = new shaka.Player();
          await player.attach(video);
          await player.load(arguments[0]);
          const {uris, positionX, positionY, width, height} = await player.getThumbnails(null, 57);
          return {url: uris[0], area: [width, height, positionX, positionY].join(":")};
        })()""",
        urljoin(issue_url(cluster, "film"), manifest),
    )
    image = cluster.request("GET", thumbnail["url"], role=None).body
    assert read_clock(image, thumbnail["area"]) == pytest.approx(56, abs=0.9)

    page = ScriptedPage(browser)
    page.wait_for_condition("video.videoWidth === 640")
    browser.execute_script(
        "video.addEventListener('resize', () => (window.hasShownIFrame ||= video.videoWidth === 480));"
        "player.trickPlay(8)"
    )
    page.wait_for_condition("window.hasShownIFrame && video.currentTime > 30", 60)
