"""A film with a variable frame rate has a still picture from 6 s to 16 s, which a keyframe follows, as at a cut.

Expected: the page plays it over HLS without a message, and the stored position is never ahead of the time played.
Needs Selenium and Chromium. --no-b-frames: the film has no B-frames. --control: it has no still picture.
"""
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result
from page_support import open_page

DURATION_S, WATCH_S = 60, 33

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    options = "-c:v libx264 -preset veryfast -s 160x90 -force_key_frames 16"
    options += " -bf 0" if "--no-b-frames" in sys.argv else ""
    options += "" if IS_CONTROL else " -vf select='not(between(t,6,15.99))' -vsync vfr"
    check_setup(*cluster.attempt_ingest(cluster.encode_test_pattern("film.mp4", DURATION_S, options)))
    with open_page(cluster, "--account", "customer") as page:
        start_time, messages, stored_leads_s = time.monotonic(), {}, [0]
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 0.5")
        while time.monotonic() - start_time < WATCH_S:
            message, position_s, duration_s = page.evaluate_script(
                "[messages.innerText, video.currentTime, video.duration]"
            )
            if message:
                messages.setdefault(message[:55], round(position_s, 1))
            streams = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
            stored_leads_s.append(streams[0]["position_s"] - (time.monotonic() - start_time))
            time.sleep(0.2)
exit_with_result(
    not messages and max(stored_leads_s) < 1,
    "no message, and no stored position ahead of the elapsed time",
    f"max_stored_lead_s={max(stored_leads_s):.1f} {position_s=:.1f} {duration_s=} position_s_by_message={messages}",
)
