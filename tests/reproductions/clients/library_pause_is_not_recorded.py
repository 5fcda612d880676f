"""After Viewer::Pause, a stream must have the state "paused", and its reservation must end after max_pause_s.

Three viewers pause one second into a unit. With --control, they use StreamSession and call SetPosition
after SetPlayback(kPaused), which gives the pause a new sequence number.
"""
import time

from clients_support import LibraryPlayer, count_reservations, get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

MAX_PAUSE_S = 8

with LocalCluster("--set", f"headend.admission.max_pause_s={MAX_PAUSE_S}") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1, 1))
    players = [LibraryPlayer(cluster, "session" if IS_CONTROL else "viewer") for _ in range(3)]
    for player in players:
        player.send_commands("play film customer 0 0")
    stream_ids = [player.wait_for_event("admitted")["stream_id"] for player in players]
    for player in players:
        player.wait_for_event("opened" if IS_CONTROL else "unit")
        if IS_CONTROL:
            player.send_commands("seek 0")
            player.wait_for_event("ready")
            player.send_commands("playback 0 playing")
    time.sleep(3)
    for player in players:
        player.send_commands("playback 3 paused position 1 volatile" if IS_CONTROL else "pause")
    time.sleep(1.5)
    states = [get_stream_state(cluster, stream_id) for _ in range(10) for stream_id in stream_ids]
    wait_until(lambda: count_reservations(cluster) == 0, 3 * MAX_PAUSE_S)
    reservation_count = count_reservations(cluster)
    exit_with_result(
        set(states) == {"paused"} and reservation_count == 0,
        f"30 of 30 lookups with state=paused, "
        f"and no reservation after {3 * MAX_PAUSE_S} s with max_pause_s={MAX_PAUSE_S}",
        f"{states.count('paused')} paused, {states.count('playing')} playing, reservation_count={reservation_count}",
    )
