"""Chromium rejects AAC with a program configuration element, which FFmpeg writes for the layout 5.1(side).

Expected: the page plays the film. --control: the layout is 5.1.
"""
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from page_support import open_page

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    layout = "5.1" if IS_CONTROL else "5.1(side)"
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 4, f"-af aformat=channel_layouts={layout}"))
    with open_page(cluster) as page:
        page.select_title("film")
        wait_until(lambda: page.evaluate_script("video.currentTime > 1 || messages.innerText != ''"), 30, "a result")
        time_s = page.evaluate_script("video.currentTime")
exit_with_result(time_s > 1, "a time above 1 s", time_s)
