"""After a change of quality, a standard player that sends no reports counts as paused, and loses its reservation.

max_pause_s is 6 instead of 1,800. A player fetches two segments of the low rendition, and then plays the high one in
real time without any pause. After 6 s the title is replaced.
Expected: the stream's state is `playing`, and the player gets every segment of its version.
--control: the player starts with the high rendition.
"""
import time

from clients_support import get_stream_state
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    Playback,
    exit_with_result,
    format_response,
    log_message,
    sleep_until,
)

SEGMENT_COUNT, BUFFERED_SEGMENT_COUNT = 16, 3

with LocalCluster("--group-size", 3, "--spares", 0, "--set", "headend.admission.max_pause_s=6") as cluster:
    cluster.ingest_two_renditions("film", 60)
    replacement = cluster.generate_film("replacement.mp4", 10, 0.7, 2)
    playback, states = Playback(cluster, "film"), []
    start_time = time.monotonic()
    for index in range(SEGMENT_COUNT):
        sleep_until(start_time + 2 * (index - BUFFERED_SEGMENT_COUNT))
        rendition = 1 if IS_CONTROL or index >= 2 else 0
        status, content = playback.fetch_file(f"{rendition}/0/{index}.m4s", timeout_s=30)
        states.append(get_stream_state(cluster, playback.stream_id))
        log_message(result := f"segment {index}: {format_response(status, content)}, state={states[-1]}")
        if status != 200:
            break
        if index == 6:
            cluster.ingest_title("film", replacement, "--replace")
exit_with_result(status == 200 and states[-1] == "playing", "HTTP 200 for all segments, state=playing", result)
