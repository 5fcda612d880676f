"""A title with six renditions and 40 subtitle tracks must start on an idle cluster.

Expected: the first playback's master playlist arrives within 5 s. --control: 10 subtitle tracks.
--switch: two renditions, and a change of quality after 20 s, whose segment must arrive within 5 s.
"""
import os
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, send_request
from players_support import ingest_subtitled_title

TRACK_COUNT = int(os.environ.get("TRACK_COUNT", 10 if IS_CONTROL else 40))
IS_SWITCH = "--switch" in sys.argv

with LocalCluster() as cluster:
    ingest_subtitled_title(cluster, "film", 2 if IS_SWITCH else 6, TRACK_COUNT)
    if IS_SWITCH:
        playback = Playback(cluster, "film")
        for index in range(10):
            playback.fetch_required_file(f"0/0/{index}.m4s")
            time.sleep(2)
        path = playback.path + "1/0/10.m4s"
    else:
        path = cluster.sign_link("film") + "master.m3u8"
    start_time = time.monotonic()
    response = send_request(cluster.gateway_address, "GET", path, timeout_s=40)
    wait_s = time.monotonic() - start_time
exit_with_result(
    response[0] == 200 and wait_s < 5, "HTTP 200 within 5 s", f"{format_response(*response)} after {wait_s:.1f} s"
)
