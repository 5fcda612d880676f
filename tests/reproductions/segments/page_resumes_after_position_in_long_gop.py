"""A film has a keyframe every 30 s. The viewer leaves the page at about 49 s and returns. Needs Selenium and Chromium.

Expected: the page resumes no later than that position. --control: the film has a keyframe every 10 s.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from page_support import open_page

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = f"-c:v libx264 -preset ultrafast -g {250 if IS_CONTROL else 750} -sc_threshold 0 -s 160x90"
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 120, options))
    with open_page(cluster, "--account", "customer") as page:
        url = page.browser.current_url
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("video.currentTime = 31, video.playbackRate = 4")
        page.wait_for_condition("video.currentTime > 47")
        page.evaluate_script("video.playbackRate = 1")
        time.sleep(2)
        left_s = page.evaluate_script("video.currentTime")
        page.browser.get("about:blank")
        page.browser.get(url)
        page.select_title("film")
        page.wait_for_condition("video.readyState > 2 && video.currentTime > 1")
        resumed_s = page.evaluate_script("video.currentTime")
exit_with_result(
    resumed_s < left_s + 1, f"a resume at position_s={left_s:.1f} or earlier", f"position_s={resumed_s:.1f}"
)
