"""A paused player without reports loses its reservation if the gateway restarts within 15 s of its last segment.

reconnect_grace_s is 4 instead of 30. The player fetches two segments and pauses. The gateway restarts 10 s later, the
title is replaced, and the player continues 20 s after the restart.
Expected: it gets its next segment, because an unpause within 30 minutes is never refused.
--control: the gateway restarts 18 s after the last segment.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, sleep_until
from streams_support import look_up_stream

with LocalCluster("--group-size", 3, "--spares", 0, "--set", "headend.admission.reconnect_grace_s=4") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    replacement = cluster.generate_film("replacement.mp4", 10, 0.2, 2)
    playback = Playback(cluster, "film")
    for index in range(2):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    time.sleep(18 if IS_CONTROL else 10)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    restart_time = time.monotonic()
    cluster.ingest_title("film", replacement, "--replace")
    sleep_until(restart_time + 20)
    state = look_up_stream(cluster, playback.stream_id)["state"]
    response = playback.fetch_file("0/0/2.m4s")
exit_with_result(response[0] == 200, "HTTP 200", f"{state=} and {format_response(*response)}")
