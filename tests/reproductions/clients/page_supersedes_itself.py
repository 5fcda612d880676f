"""After a pause that outlasts its reservation, the player page must continue in the title's new version by itself.

max_pause_s is 4 instead of 1,800. From the unpause on, the browser has 1 s of latency, so that one of the page's
reports, which are 1 s apart, is always sent during the resume. --control: the title is not replaced.
"""
from clients_support import count_reservations
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from page_support import open_page

with LocalCluster("--set", "headend.admission.max_pause_s=4") as cluster:
    film = cluster.encode_test_pattern("film.mp4", 60, "-preset ultrafast")
    replacement = cluster.encode_test_pattern("replacement.mp4", 62, "-preset ultrafast")
    cluster.ingest_title("film", film)
    with open_page(cluster, "--account", "customer") as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 2")
        page.evaluate_script("video.pause()")
        if not IS_CONTROL:
            cluster.ingest_title("film", replacement, "--replace")
        wait_until(lambda: count_reservations(cluster) == 0, 30, "end of the reservation")
        page.browser.set_network_conditions(offline=False, latency=1000, throughput=-1)
        page.evaluate_script("void video.play()")
        wait_until(
            lambda: page.evaluate_script("video.currentTime > 18 || messages.innerText.includes('has stopped')"), 70
        )
        position_s, message = page.evaluate_script("[video.currentTime, messages.innerText]")
exit_with_result(position_s > 18, "playback beyond 18 s", f"position_s={position_s:.1f} message={message!r}")
