"""A player without reports that was paused during a gateway's restart counts as paused for the rest of the film.

max_pause_s is 16 instead of 1,800. The title has one rendition. A player fetches two segments and pauses for 7 s, in
which the gateway restarts. It then plays in real time, and the title is replaced.
Expected: the stream's state is `playing`, and the player gets every segment of its version.
--control: the gateway does not restart.
"""
import time

from clients_support import get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, log_message
from local_cluster import sleep_until, wait_until

SEGMENT_COUNT = 16

with LocalCluster("--group-size", 3, "--spares", 0, "--set", "headend.admission.max_pause_s=16") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    replacement = cluster.generate_film("replacement.mp4", 10, 0.7, 2)
    playback = Playback(cluster, "film")
    for index in range(2):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    time.sleep(6)
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    wait_until(lambda: playback.fetch_file("0/0/2.m4s")[0] == 200, 10, "segment 2")
    cluster.ingest_title("film", replacement, "--replace")
    start_time = time.monotonic()
    for index in range(3, SEGMENT_COUNT):
        sleep_until(start_time + 2 * (index - 4))
        status, content = playback.fetch_file(f"0/0/{index}.m4s", timeout_s=30)
        state = get_stream_state(cluster, playback.stream_id)
        log_message(result := f"segment {index}: {format_response(status, content)}, {state=}")
        if status != 200:
            break
exit_with_result(status == 200 and state == "playing", "HTTP 200 for all segments, state='playing'", result)
