"""A playback that reports `stopped` and continues 60 ms later escapes max_streams for good.

The second playback starts in that interval, so its check finds the first one closed. The owner has not polled the close
yet, and continues the first one on its old reservation without a check. The script makes up to 20 attempts.

Expected: a link with max_streams=1 never has two playbacks that still get segments 8 s later.
--control: the first playback continues after 1.5 s.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, sleep_until
from streams_support import LinkPlayback, sign_link

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    pairs = []
    for index in range(20):
        link = sign_link(cluster, title="film", account=f"customer-{index}", max_streams=1)
        first_playback = LinkPlayback(cluster, link)
        time.sleep(0.2)
        first_playback.report_position(1, "stopped")
        continuation_time = time.monotonic() + (1.5 if IS_CONTROL else 0.06)
        second_playback = LinkPlayback(cluster, link)
        sleep_until(continuation_time)
        pairs.append([first_playback, second_playback])
        for playback in pairs[-1]:
            playback.send_report(1, "playing")
    time.sleep(8)
    escape_count = sum(all(playback.fetch_file("0/0/1.m4s")[0] == 200 for playback in pair) for pair in pairs)
exit_with_result(escape_count == 0, "0 of 20 accounts with two playbacks", escape_count)
