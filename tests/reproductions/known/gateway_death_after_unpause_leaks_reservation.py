"""Playbacks that unpause just before their gateway dies keep their reservations for max_pause_s (30 min).

Ten paused playbacks report `playing`, the gateway is killed 50 ms later, and the players never return.
Expected: after 90 s, only the streams whose stored state is `paused` have a reservation.
--control: the gateway is killed 3 s after the reports.
"""
import time

from known_support import call_required_api
from local_cluster import IS_CONTROL, LocalCluster, Playback, check_setup, exit_with_result, log_message, wait_until


def count_reservations(cluster):
    return call_required_api(cluster, "GET", "/v1/status")["groups"][0]["admitted_viewers"]


with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    playbacks = [Playback(cluster, "film") for _ in range(10)]
    for state, delay_s in (("paused", 3), ("playing", 3 if IS_CONTROL else 0.05)):
        for playback in playbacks:
            playback.report_position(10, state)
        time.sleep(delay_s)
    cluster.kill_processes("gateway-0")
    time.sleep(2)
    states = [call_required_api(cluster, "GET", f"/v1/streams/{playback.stream_id}")["state"] for playback in playbacks]
    log_message(f"states={states}")
    paused_count = states.count("paused")
    check_setup(paused_count < 10, "no node has stored an unpause")
    wait_until(lambda: count_reservations(cluster) <= paused_count, 90, interval_s=1)
    reservation_count = count_reservations(cluster)
exit_with_result(
    reservation_count <= paused_count, f"admitted_viewers={paused_count}", f"admitted_viewers={reservation_count}"
)
