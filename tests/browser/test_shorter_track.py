"""The player page plays audio that outlasts the video."""

from pathlib import Path

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.fixture_types import StartCluster
from tests.support.media_samples import AAC, H264, encode_media

DURATION_S = 20


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_page_plays_to_the_end_of_the_audio(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    path = encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -s 160x90 -vf trim=duration=8", DURATION_S)
    cluster.run("ingest", path, "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    # The first seek is into audio that is not buffered, and the second is before the end of the video.
    for target_s in (16, 5):
        page.evaluate_script(f"video.currentTime = {target_s}, video.playbackRate = 2, void video.play()")
        page.wait_for(f"video.currentTime > {target_s + 1} && video.currentTime < {DURATION_S - 1}")
        page.wait_for(f"video.ended && video.currentTime > {DURATION_S - 0.5}")
        assert "interrupted" not in page.evaluate_script("messages.innerText")
