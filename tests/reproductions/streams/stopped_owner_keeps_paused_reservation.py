"""A pause keeps its reservation even if no poll of the owner has seen it.

The only head-end is stopped while a player reports `paused` and its gateway dies.
Expected: the stream is still `paused` and reserved when reconnect_grace_s has passed three times.
--control: the head-end keeps running.
"""
import signal
import time

from known_support import call_required_api
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result

GRACE_S = 3

with LocalCluster(
    "--group-size", 3, "--spares", 0, "--set", f"headend.admission.reconnect_grace_s={GRACE_S}"
) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    playback = Playback(cluster, "film")
    playback.report_position(9, "playing")
    time.sleep(1.5)
    if not IS_CONTROL:
        cluster.signal_process("headend-0", signal.SIGSTOP)
    playback.report_position(11, "paused")
    time.sleep(1.5)
    cluster.kill_processes("gateway-0")
    time.sleep(1)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(3 * GRACE_S)
    state = call_required_api(cluster, "GET", f"/v1/streams/{playback.stream_id}")["state"]
    reservation_count = call_required_api(cluster, "GET", "/v1/status")["groups"][0]["admitted_viewers"]
exit_with_result(
    (state, reservation_count) == ("paused", 1),
    "state=paused admitted_viewers=1",
    f"state={state} admitted_viewers={reservation_count}",
)
