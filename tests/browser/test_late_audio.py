"""An audio track that starts seconds after the video keeps its time in a player library."""

from pathlib import Path

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.test_segment_times import PLAYER_SCRIPTS, SETUP_SCRIPT
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: the first segment is listed from time 0")
def test_shaka_player_keeps_the_start_of_late_audio(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    url = ingest_film(cluster, encode_media(tmp_path / "film.mkv", f"{H264} {AAC} -s 160x90 -af atrim=start=3", 10))
    browser.get((REPOSITORY / "tools/players/libraries.html").as_uri())
    browser.execute_script(SETUP_SCRIPT + PLAYER_SCRIPTS["shaka"], url, 0)
    wait_until(lambda: browser.execute_script("return window.hasEnded"), "Shaka Player has the film")
    assert browser.execute_script("return buffers.audio.buffered.start(0)") == pytest.approx(3, abs=0.05)
