"""After its reservation has lapsed, a viewer unpauses and pauses again before the renewal is answered. Its next
unpause does not continue playback until the new reservation has lapsed too.

max_pause_s is 20 instead of 1,800. The head-end is stopped for 1 s, which delays the renewal; no node is faulty.
Expected: the last unpause, with every server healthy, shows the next unit within 10 s.
--control: the second pause comes after the renewal has been answered.
"""
import signal
import time

from clients_support import LibraryPlayer, count_reservations
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until

with LocalCluster("--gateways", 0, "--set", "headend.admission.max_pause_s=20") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.3, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    player.wait_for_event("unit", 2)
    player.send_commands("pause")
    time.sleep(2)
    wait_until(lambda: count_reservations(cluster) == 0, 40, "end of the reservation")
    time.sleep(2)
    cluster.signal_process("headend-0", signal.SIGSTOP)
    player.send_commands("unpause")
    time.sleep(0.3)
    if not IS_CONTROL:
        player.send_commands("pause")
    time.sleep(0.7)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(1)
    player.send_commands("pause")
    time.sleep(1)
    check_setup(count_reservations(cluster) == 1, "the renewal made no reservation")
    unit_count, unpause_time = len(player.list_events("unit")), time.monotonic()
    player.send_commands("unpause")
    units = wait_until(lambda: player.list_events("unit")[unit_count:], 28)
    wait_s = round(units[0]["time"] - unpause_time, 1) if units else float("inf")
    error_count = len(player.list_events("error"))
exit_with_result(wait_s < 10, "the next unit within 10 s of the unpause", f"wait_s={wait_s} error_count={error_count}")
