"""The player page, with hls.js and dash.js in headless Chromium."""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webdriver import WebDriver
from selenium.webdriver.support.select import Select

from tests.cluster.fixture_types import StartCluster
from tests.cluster.hls_client import HlsClient, issue_url
from tests.cluster.local_cluster import LocalCluster
from tests.cluster.media_samples import AAC, H264, WITH_SUBTITLES, encode_media
from tests.cluster.polling import wait_until

TITLE = '<img src=x> "Филм" ../'
TWO_TONES = (
    f"-f lavfi -i sine=frequency=3000:duration=90 -map 0 -map 1 -map 2 {H264} {AAC} -s 160x90 "
    "-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"
)
# Records each rebuffering and the largest buffer, and measures the frequency of the audio that is being played.
MONITOR_SCRIPT = """
window.monitor = {stalls: [], maxBuffer: 0};
let isPlaying = false;
video.addEventListener("playing", () => { isPlaying = true; });
video.addEventListener("seeking", () => { isPlaying = false; });
video.addEventListener("waiting", () => { if (isPlaying && !video.seeking) monitor.stalls.push(video.currentTime); });
video.addEventListener("timeupdate", () => {
  const end = video.buffered.length > 0 ? video.buffered.end(video.buffered.length - 1) : 0;
  if (isPlaying) monitor.maxBuffer = Math.max(monitor.maxBuffer, end - video.currentTime);
});
window.measureFrequency = () => {
  if (!window.analyser) {
    const context = new AudioContext();
    window.analyser = context.createMediaElementSource(video).connect(context.createAnalyser());
  }
  const levels = new Float32Array(analyser.frequencyBinCount);
  analyser.getFloatFrequencyData(levels);
  return levels.indexOf(Math.max(...levels)) * analyser.context.sampleRate / analyser.fftSize;
};
"""


class PlayerPage:
    """Opens the catalog and plays its first title with `engine`: "hls" or "dash"."""

    def __init__(self, browser: WebDriver, cluster: LocalCluster, engine: str) -> None:
        self.browser = browser
        browser.get(issue_url(cluster, "--page"))
        card = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#titles button"), "the catalog loads")[0]
        assert card.text.startswith(TITLE)
        browser.execute_script(f"document.getElementById('format').value = '{engine}';" + MONITOR_SCRIPT)
        card.click()
        self.wait_for("video.played.length > 0")

    def evaluate_script(self, expression: str) -> Any:
        return self.browser.execute_script(f"return {expression}")

    def wait_for(self, condition: str) -> None:
        wait_until(lambda: self.evaluate_script(condition), condition, timeout_s=40)

    def select_option(self, menu_id: str, label: str) -> None:
        Select(self.browser.find_element(By.ID, menu_id)).select_by_visible_text(label)


@pytest.mark.parametrize("engine, extension", [("hls", "mp4"), ("dash", "mp4"), ("hls", "ts"), ("dash", "ts")])
def test_plays_seeks_and_switches_audio_through_node_faults(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str, extension: str
) -> None:
    cluster = start_cluster(group_size=3)  # In a small group, each fault soon affects a unit.
    cluster.run("ingest", encode_media(tmp_path / f"film.{extension}", TWO_TONES, 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.wait_for("Math.abs(measureFrequency() - 440) < 50")

    paused_pid = cluster.get_node(0, 0)["pid"]
    os.kill(paused_pid, signal.SIGSTOP)
    page.select_option("audio", "fra")
    time.sleep(4)
    os.kill(paused_pid, signal.SIGCONT)
    page.wait_for("Math.abs(measureFrequency() - 3000) < 50 && video.currentTime > 9")

    cluster.kill_node(0, 1)
    page.wait_for("video.currentTime > 21")
    page.evaluate_script("video.currentTime = 79.5")
    page.wait_for("video.ended")
    assert page.evaluate_script("monitor.stalls") == []
    assert page.evaluate_script("monitor.maxBuffer") < 6.1
    assert page.evaluate_script("video.played.length") == 2  # A jump over a gap would add a range.
    assert page.evaluate_script("video.duration") == pytest.approx(90, abs=0.1)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_resumes_after_a_headend_restart(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", TWO_TONES, 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    cluster.kill_all("headends")
    page.evaluate_script("video.currentTime = 40")
    page.wait_for("video.currentTime > 42.5")
    stop_position_s = page.evaluate_script("video.pause(), video.currentTime")
    browser.get("about:blank")
    cluster.up()
    page = PlayerPage(browser, cluster, engine)
    assert stop_position_s - 2.1 < page.evaluate_script("video.played.start(0)") <= stop_position_s


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_adapts_bitrate_and_shows_subtitles(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    encodes = [
        encode_media(tmp_path / f"{size}.mkv", f"{WITH_SUBTITLES} {H264} {AAC} -s {size}", 40)
        for size in ("320x180", "160x90")
    ]
    cluster.run("ingest", *encodes, "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.select_option("subtitles", "Track 1")
    page.wait_for("[...video.textTracks].some((track) => track.activeCues?.[0]?.text.startsWith('Други ред'))")
    page.wait_for("video.videoHeight === 180")
    page.select_option("quality", "90p")
    page.wait_for("video.videoHeight === 90")
    assert page.evaluate_script("monitor.stalls") == []


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_seeks_into_a_long_gop(cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -g 250", 60), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.evaluate_script("video.currentTime = 38")
    page.wait_for("video.currentTime > 51")
    assert page.evaluate_script("monitor.stalls") == []
    assert page.evaluate_script("video.played.start(video.played.length - 1)") == pytest.approx(38, abs=0.1)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_plays_a_capture_that_starts_inside_a_gop(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    capture = encode_media(tmp_path / "capture.ts", f"{H264} {AAC}")
    capture.write_bytes(capture.read_bytes()[188 * 150 :])
    cluster.run("ingest", capture, "--title", TITLE)
    PlayerPage(browser, cluster, engine).wait_for("video.currentTime > 3")


def test_encrypted_title_plays_with_its_key(cluster: LocalCluster, browser: WebDriver) -> None:
    # A test pattern, encrypted by Shaka Packager (scheme cenc) with 16 bytes 0x11 as the key id and 0x22 as the key.
    source = Path(__file__).with_name("encrypted.mp4")
    cluster.run("ingest", source)
    assert cluster.export_title("encrypted") == source.read_bytes()
    playlist = HlsClient(cluster, issue_url(cluster, "encrypted")).fetch_body("0/0/playlist.m3u8").decode()
    assert "METHOD=SAMPLE-AES-CTR" in playlist and f"KEYID=0x{'11' * 16}" in playlist
    browser.get(issue_url(cluster, "--page"))
    script = """
    const player = dashjs.MediaPlayer().create();
    player.setProtectionData({"org.w3.clearkey": {clearkeys: {EREREREREREREREREREREQ: "IiIiIiIiIiIiIiIiIiIiIg"}}});
    player.initialize(video, arguments[0], true);
    """
    browser.execute_script(script, issue_url(cluster, "encrypted", "--dash"))
    wait_until(
        lambda: browser.execute_script("return video.currentTime > 5.9 && !!video.mediaKeys"), "the title has played"
    )
    assert browser.execute_script("return video.played.end(0) - video.played.start(0)") == pytest.approx(6, abs=0.1)
