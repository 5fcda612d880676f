"""Players accept codec strings as they are registered, which browsers long did not."""

from pathlib import Path

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.he_aac import HE_AAC_V2_FRAME, mux_he_aac
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import H264, encode_media


@pytest.mark.parametrize("codec", ["libopus", "flac"])
def test_audio_plays(cluster: LocalCluster, browser: WebDriver, tmp_path: Path, codec: str) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mkv", f"{H264} -c:a {codec}", 20), "--title", TITLE)
    for engine in ("hls", "dash"):
        PlayerPage(browser, cluster, engine).wait_for("Math.abs(measureFrequency() - 440) < 50")


@pytest.mark.parametrize("name", ["film.ts", "film.mkv"])
def test_implicit_he_aac_plays_its_upper_octave(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, name: str
) -> None:
    cluster.run("ingest", mux_he_aac(tmp_path / name, HE_AAC_V2_FRAME, 20), "--title", TITLE)
    level_at_13_khz = """(() => {
      measureFrequency();
      const levels = new Float32Array(analyser.frequencyBinCount);
      analyser.getFloatFrequencyData(levels);
      return levels[Math.round(13000 * analyser.fftSize / analyser.context.sampleRate)];
    })()"""
    for engine in ("hls", "dash"):
        PlayerPage(browser, cluster, engine).wait_for(f"video.currentTime > 1 && {level_at_13_khz} > -90")
