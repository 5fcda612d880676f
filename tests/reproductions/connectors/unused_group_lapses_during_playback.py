"""A playback whose renditions are in two groups loses its reservation while it plays, once it has not read one of them
for max_pause_s.

max_pause_s is 4 instead of 1,800. `groups rebalance` puts a title's two renditions in two groups. A player fetches two
segments of the low rendition, plays the high one in real time, and reports `playing` every 2 s. The title is replaced
at the start. With --full, other viewers keep the low rendition's group full instead.
Expected: the player gets every segment. --control: max_pause_s is the default.
"""
import sys
import threading
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result, format_response
from local_cluster import log_message, send_request, sleep_until

SEGMENT_COUNT, BUFFERED_SEGMENT_COUNT = 14, 3
SETTINGS = ["--set", f"headend.admission.max_pause_s={1800 if IS_CONTROL else 4}"]


def keep_group_full():
    while True:
        cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": time.monotonic() * 1000 % 50})
        time.sleep(0.02)


with LocalCluster("--group-size", 3, "--spares", 3, "--link-mbit", 50, *SETTINGS) as cluster:
    cluster.ingest_two_renditions("film", 60)
    replacement = cluster.generate_film("replacement.mp4", 10, 0.7, 2)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "rebalance", "--wait", check=True)
    check_setup(cluster.list_replica_groups("film") == [0, 1], "the renditions are not in two groups")
    playback = Playback(cluster, "film")
    if "--full" in sys.argv:
        threading.Thread(target=keep_group_full, daemon=True).start()
    else:
        cluster.ingest_title("film", replacement, "--replace")
    start_time = time.monotonic()
    for index in range(SEGMENT_COUNT):
        sleep_until(start_time + 2 * (index - BUFFERED_SEGMENT_COUNT))
        status, content = playback.fetch_file(f"{0 if index < 2 else 1}/0/{index}.m4s", timeout_s=30)
        reservation_counts = [group["admitted_viewers"] for group in cluster.get_status()["groups"]]
        log_message(result := f"segment {index}: {format_response(status, content)}", f"{reservation_counts=}")
        if status != 200:
            break
        report = {"position_s": time.monotonic() - start_time, "state": "playing", "sequence": index}
        send_request(playback.address, "POST", playback.path + "position", report)
exit_with_result(status == 200, "HTTP 200 for all segments", result)
