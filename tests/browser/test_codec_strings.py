"""Players accept codec strings as they are registered, which browsers long did not."""

from pathlib import Path

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import H264, encode_media


@pytest.mark.parametrize("codec", ["libopus", "flac"])
def test_audio_plays(cluster: LocalCluster, browser: WebDriver, tmp_path: Path, codec: str) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mkv", f"{H264} -c:a {codec}", 20), "--title", TITLE)
    for engine in ("hls", "dash"):
        PlayerPage(browser, cluster, engine).wait_for("Math.abs(measureFrequency() - 440) < 50")
