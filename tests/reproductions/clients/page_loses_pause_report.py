"""A viewer who pauses the player page during a 2 s outage of its network must be able to continue 65 s later.

"An admitted viewer is never refused ... an unpause within 30 minutes." The group fills up during the pause.
--control: the outage ends just before the pause.
"""
import time

from clients_support import get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from page_support import open_page

with LocalCluster("--link-mbit", 30, "--set", 'headend.catalog.mirrors="off"') as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 4, 1))
    cluster.ingest_title("filler", cluster.generate_film("filler.mp4", 120, 0.3, 2))
    with open_page(cluster, "--account", "customer") as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 3")
        [stream] = cluster.call_api("GET", "/v1/accounts/customer/streams")[1]["streams"]
        page.set_offline(True)
        if not IS_CONTROL:
            page.evaluate_script("video.pause()")
        time.sleep(2)
        page.set_offline(False)
        page.evaluate_script("video.pause()")
        time.sleep(65)
        state, pause_position_s = get_stream_state(cluster, stream["stream_id"]), page.evaluate_script(
            "video.currentTime"
        )
        cluster.fill_group("filler", 120)
        page.evaluate_script("void video.play()")
        has_continued = wait_until(lambda: page.evaluate_script("video.currentTime") > pause_position_s + 15, 18)
        played_s = page.evaluate_script("video.currentTime") - pause_position_s
        exit_with_result(
            state == "paused" and has_continued,
            "state=paused after 65 s, and 15 s of playback within 18 s of the unpause",
            f"state={state} played_s={played_s:.1f} message={page.evaluate_script('messages.innerText')!r}",
        )
