"""A viewer that is closed and destroyed before it has any connection keeps its reservation for 30 s.

Expected: the stream is `stopped` 3 s after Close().
--control: the viewer is not destroyed.
"""
import time

from clients_support import LibraryPlayer, get_stream_state
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("admit film customer 2 0")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    player.send_commands("start close" if IS_CONTROL else "start close destroy")
    time.sleep(3)
    state = get_stream_state(cluster, stream_id)
exit_with_result(state == "stopped", "state=stopped", f"state={state}")
