"""A page is paused at 82 s beyond its reservation. Its title is deleted, and another film gets the name.

max_pause_s is 4 instead of 1,800. Expected: after the unpause, the new film has no position of the deleted one.
--control: the page is loaded again, and the viewer clicks the title.
--shorter: the title is replaced by a version of 30 s instead. Expected: the page goes to its end, as it does with DASH.
"""
import sys
import time

from clients_support import count_reservations
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from page_support import open_page

IS_SHORTER = "--shorter" in sys.argv

with LocalCluster("--group-size", 4, "--set", "headend.admission.max_pause_s=4") as cluster:
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 120, "-preset ultrafast"))
    other_film = cluster.encode_test_pattern("other.mp4", 30 if IS_SHORTER else 150, "-preset ultrafast")
    with open_page(cluster, "--account", "customer") as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("video.currentTime = 80")
        page.wait_for_condition("video.currentTime > 82")
        page.evaluate_script("video.pause()")
        wait_until(lambda: count_reservations(cluster) == 0, 30, "end of the reservation")
        if not IS_SHORTER:
            cluster.run_cli("delete", "film", check=True)
        cluster.ingest_title("film", other_film, *(["--replace"] if IS_SHORTER else []))
        if IS_CONTROL:
            page.browser.refresh()
            page.select_title("film")
        else:
            page.evaluate_script("void video.play()")
        page.wait_for_condition("Math.abs(video.duration - 120) > 5 || messages.innerText.includes('has stopped')", 50)
        time.sleep(4)
        stored_s = [
            entry["position_s"] for entry in cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
        ]
is_fixed = min(stored_s) > 25 if IS_SHORTER else max(stored_s, default=0) < 20
exit_with_result(is_fixed, f"a stored position {'near 30 s' if IS_SHORTER else 'near 0 s, or none'}", stored_s)
