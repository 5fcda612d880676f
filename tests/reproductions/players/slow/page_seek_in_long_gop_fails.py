"""A film has a keyframe every 60 s, and the viewer seeks on the page to 100 s, 160 s and 220 s. Needs Selenium and
Chromium.

Expected: each seek continues at its target, and the page reports no outage of the healthy cluster.
--control: the film has a keyframe every 10 s. --dash: the page uses DASH instead of HLS.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from page_support import open_page

MAX_OVERSHOOT_S = 5
IS_SHOWING = "video.readyState > 2 && !video.seeking && video.style.visibility === ''"

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = (
        f"-c:v libx264 -preset ultrafast -r 10 -g {100 if IS_CONTROL else 600} -sc_threshold 0 -s 160x90 -ar 16000"
    )
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 300, options))
    failures = []
    with open_page(cluster) as page:
        page.select_title("film", "dash" if "--dash" in sys.argv else "hls")
        page.wait_for_condition("video.currentTime > 1")
        for target_s in (100, 160, 220):
            page.evaluate_script(f"video.currentTime = {target_s}")
            start_time, messages = time.monotonic(), set()

            def has_continued():
                messages.add(page.evaluate_script("messages.innerText"))
                return page.evaluate_script(f"{IS_SHOWING} && video.currentTime > {target_s + 0.2}")

            wait_until(has_continued, 60, f"playback after target_s={target_s}")
            position_s, wait_s = page.evaluate_script("video.currentTime"), time.monotonic() - start_time
            if position_s > target_s + MAX_OVERSHOOT_S or any(messages):
                failures.append(f"{target_s=} {position_s=:.1f} {wait_s=:.1f} message={max(messages)[:55]!r}")
exit_with_result(not failures, "playback from each target without a message", failures)
