"""Two nodes are down until the page has restarted its engine. The viewer drags the seek bar from 160 s back to 50 s,
leaves, and returns after the outage.

Expected: the page resumes at 50 s or earlier. --control: the gateway is down instead, as in W3.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from page_support import open_page

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 200, "-preset ultrafast"))
    with open_page(cluster, "--account", "customer") as page:
        url = page.browser.current_url
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("video.currentTime = 150")
        page.wait_for_condition("video.currentTime > 153")
        names = ["gateway-0"] if IS_CONTROL else cluster.list_group_nodes(0)[:2]
        cluster.kill_processes(*names)
        page.wait_for_condition("messages.innerText.includes('interrupted')", 50)
        time.sleep(5)
        page.wait_for_condition("video.seekable.length > 0 && video.seekable.end(0) > 190")  # The seek bar works.
        page.evaluate_script("video.currentTime = 50")
        time.sleep(2)
        page.browser.get("about:blank")
        time.sleep(1)
        cluster.start_processes(*names)
        time.sleep(5)
        page.browser.get(url)
        page.select_title("film")
        page.wait_for_condition("video.readyState > 2 && video.currentTime > 1")
        position_s = page.evaluate_script("video.currentTime")
exit_with_result(position_s < 55, "a resume near 50 s", f"position_s={position_s:.1f}")
