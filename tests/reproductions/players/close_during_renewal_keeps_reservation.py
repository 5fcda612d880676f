"""A viewer that is closed while it waits for a new reservation after a lapsed pause leaves that reservation for 30 s.

max_pause_s is 4 instead of 1,800. The head-end pauses for 0.5 s around the unpause, as a long round trip would delay
it.
Expected: 4 s after Close, the stream is stopped. --control: Close follows the head-end's pause by 1 s.
"""
import signal
import time

from clients_support import LibraryPlayer, get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--group-size", 3, "--gateways", 0, "--set", "headend.admission.max_pause_s=4") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 0 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.wait_for_event("unit")
    player.send_commands("pause")
    wait_until(lambda: get_stream_state(cluster, stream_id) == "stopped", 20, "end of the reservation")
    time.sleep(2)
    cluster.signal_process("headend-0", signal.SIGSTOP)
    player.send_commands("unpause")
    time.sleep(0.4)
    if not IS_CONTROL:
        player.send_commands("close")
    time.sleep(0.1)
    cluster.signal_process("headend-0", signal.SIGCONT)
    time.sleep(1)
    player.send_commands("close")
    time.sleep(4)
    state = get_stream_state(cluster, stream_id)
exit_with_result(state == "stopped", "state='stopped'", f"{state=}")
