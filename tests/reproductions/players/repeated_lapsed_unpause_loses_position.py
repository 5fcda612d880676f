"""A viewer unpauses after its reservation has lapsed, while the head-end is down. Playback is held, so the user presses
pause and play again. The viewer then plays its buffer without a reservation, and crashes.

max_pause_s is 4 instead of 1,800. All nodes are up, and the viewer reaches them.
Expected: the resume starts at the unit that was playing or the one before. --control: there is only one unpause.
"""
import time

from clients_support import LibraryPlayer, count_reservations
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--gateways", 0, "--set", "headend.admission.max_pause_s=4") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.5, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit", 3)
    time.sleep(1)
    player.send_commands("pause")
    wait_until(lambda: count_reservations(cluster) == 0, 30, "end of the reservation")
    time.sleep(1)
    cluster.kill_processes("headend-0")
    player.send_commands("unpause")
    time.sleep(1.5)
    if not IS_CONTROL:
        player.send_commands("pause")
        time.sleep(0.15)
        player.send_commands("unpause")
    time.sleep(4)
    player.process.kill()
    playing_unit = player.list_events("unit")[-1]["index"]
    cluster.start_processes("headend-0")
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{stream_id}")[0] == 200, 30, "lookup of the stream")
    player = LibraryPlayer(cluster)
    player.send_commands(f"resume {stream_id}")
    resumed_unit = player.wait_for_event("unit")["index"]
exit_with_result(
    resumed_unit in (playing_unit, playing_unit - 1),
    f"a resume at unit {playing_unit} or {playing_unit - 1}",
    resumed_unit,
)
