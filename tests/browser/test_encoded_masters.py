"""Chromium plays what `ingest --encode` makes of masters that it cannot play."""

import pytest

from tests.browser.player_page import TITLE, PlayerPage
from tests.support.masters import make_master

READ_PIXEL = """(() => {
  const context = document.createElement("canvas").getContext("2d");
  context.drawImage(video, 0, 0, video.videoWidth, video.videoHeight);
  return [...context.getImageData(8, 8, 1, 1).data.slice(0, 3)];
})()"""


@pytest.mark.parametrize("kind", ["prores", "interlaced", "pq"])
def test_master_plays_with_its_colors_and_sound(cluster, browser, tmp_path, kind):
    cluster.run("ingest", make_master(tmp_path, kind), "--encode", "--title", TITLE)
    page = PlayerPage(browser, cluster, "hls")
    page.wait_for("Math.abs(measureFrequency() - 440) < 50")
    assert page.evaluate_script(READ_PIXEL) == pytest.approx([128, 64, 32], abs=10)
    page.wait_for("video.ended")
    assert page.evaluate_script("monitor.stalls") == []
