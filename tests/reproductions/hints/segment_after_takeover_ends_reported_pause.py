"""After a gateway's restart, one segment request overwrites an acknowledged `paused` report with `playing`.

reconnect_grace_s is 4 instead of 30. The player reports `paused`, and fills its buffer after a restart of the gateway.
The gateway then restarts again, the title is replaced, and the player continues 20 s later.
Expected: the state stays `paused`, and the player gets its next segment.
--control: the first restart is omitted.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, sleep_until, wait_until
from streams_support import look_up_stream


def restart_gateway():
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")


with LocalCluster("--group-size", 3, "--spares", 0, "--set", "headend.admission.reconnect_grace_s=4") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    replacement = cluster.generate_film("replacement.mp4", 10, 0.2, 2)
    playback = Playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    if not IS_CONTROL:
        restart_gateway()
    wait_until(lambda: playback.fetch_file("0/0/1.m4s")[0] == 200, 10, "segment 1")
    time.sleep(8)
    states = [look_up_stream(cluster, playback.stream_id)["state"]]
    restart_gateway()
    restart_time = time.monotonic()
    cluster.ingest_title("film", replacement, "--replace")
    sleep_until(restart_time + 20)
    states.append(look_up_stream(cluster, playback.stream_id)["state"])
    response = playback.fetch_file("0/0/2.m4s")
exit_with_result(
    response[0] == 200 and set(states) == {"paused"},
    "states=['paused', 'paused'] and HTTP 200",
    f"{states=} and {format_response(*response)}",
)
