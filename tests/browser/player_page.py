"""The player page, as its tests drive it."""

from typing import Any

from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webdriver import WebDriver
from selenium.webdriver.support.select import Select

from tests.support.hls_client import issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264
from tests.support.polling import wait_until

TITLE = '<img src=x> "Филм" ../'
TWO_TONES = (
    f"-f lavfi -i sine=frequency=3000:duration=90 -map 0 -map 1 -map 2 {H264} {AAC} -s 160x90 "
    "-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra"
)
# Records each rebuffering and the largest buffer, and measures the frequency of the audio that is being played.
MONITOR_SCRIPT = """
window.monitor = {stalls: [], maxBuffer: 0};
let isPlaying = false;
video.addEventListener("loadedmetadata", () => { monitor.seekTimes = [video.currentTime]; });
video.addEventListener("seeking", () => { monitor.seekTimes?.push(video.currentTime); });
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

    def __init__(self, browser: WebDriver, cluster: LocalCluster, engine: str, *url_flags: str) -> None:
        self.browser = browser
        browser.get(issue_url(cluster, "--page", "--all-titles", *url_flags))
        card = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, "#titles button"), "the catalog loads")[0]
        assert card.text.startswith(TITLE)
        browser.execute_script(f"document.getElementById('format').value = '{engine}';" + MONITOR_SCRIPT)
        card.click()
        self.wait_for("video.played.length > 0")

    def evaluate_script(self, expression: str) -> Any:
        return self.browser.execute_script(f"return {expression}")

    def wait_for(self, condition: str) -> None:
        wait_until(lambda: self.evaluate_script(condition), condition, timeout_s=40)

    def get_start_position_s(self) -> float:
        """After a seek that precedes the metadata, Chromium counts the media before its target as played."""
        start_s, seek_times = self.evaluate_script("[video.played.start(0), monitor.seekTimes]")
        has_only_initial_seek = max(seek_times) - min(seek_times) < 0.5
        return seek_times[0] if start_s == 0 and has_only_initial_seek else start_s

    def select_option(self, menu_id: str, label: str) -> None:
        Select(self.browser.find_element(By.ID, menu_id)).select_by_visible_text(label)

    def find_card(self, title: str) -> Any:
        return self.browser.find_element(By.XPATH, f"//button[strong='{title}']")

    def click_action(self, label: str) -> None:
        self.browser.find_element(By.XPATH, f"//*[@id='messages']//button[.='{label}']").click()

    def wait_for_message(self, text: str) -> None:
        """Also checks that the message is inside the viewport."""
        self.wait_for(f"messages.innerText.includes({text!r})")
        bounds = self.evaluate_script("messages.getBoundingClientRect()")
        assert 0 <= bounds["top"] < bounds["bottom"] <= self.evaluate_script("innerHeight")

    def wait_for_progress(self, duration_s: float = 1) -> None:
        self.wait_for(f"video.currentTime > {self.evaluate_script('video.currentTime') + duration_s}")
