"""An idle cluster refuses a playback for as long as its player retries, once a secondary reservation has ended.

The title's renditions are in two groups. The player pauses, the gateway restarts, and the title is replaced. The lower
rendition's reservation lapses, and its replica is removed. Each retry then renews the other group's reservation, so
the stream is never admitted anew, and never gets the 404 that makes a player resume it.

Expected: within 50 s of retries, a segment request gets 200 (or at least 404).
--control: the gateway does not restart.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message, wait_until
from streams_support import LinkPlayback, count_reservations, ingest_split_title, sign_link

with LocalCluster("--spares", 8) as cluster:
    ingest_split_title(cluster, "film", 60)
    playback = LinkPlayback(cluster, sign_link(cluster, title="film"))
    playback.report_position(1, "paused")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    cluster.ingest_two_renditions("film", 60, "--replace", seed=2)
    time.sleep(40)
    wait_until(lambda: playback.fetch_file("1/0/1.m4s")[0] in (200, 404), 50, interval_s=2)
    response = playback.fetch_file("1/0/1.m4s")
    log_message("reservations:", count_reservations(cluster))
exit_with_result(response[0] in (200, 404), "HTTP 200 or 404", format_response(*response))
