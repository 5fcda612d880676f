"""After a rolling restart has given every node a new address, a gateway's change of quality needs a head-end.

The playback's open session follows the moves, and still gets its segments. The head-end then dies.
Expected: a segment of the other rendition arrives, because a change of quality needs no head-end.
--control: the nodes restart on their old ports. --headend: the head-end stays up.
"""
import sys
import time

from delivery_support import change_node_ports
from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    Playback,
    enter_private_namespaces,
    exit_with_result,
    format_response,
)

enter_private_namespaces()
with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_two_renditions("film", 60)
    playback = Playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    for index in range(4):
        cluster.kill_processes(node := f"node-{index}")
        if not IS_CONTROL:
            change_node_ports(cluster, node, 7410 + 10 * index)
        cluster.start_processes(node)
        time.sleep(5)
    if "--headend" not in sys.argv:
        cluster.kill_processes("headend-0")
    for index in range(1, 5):
        playback.fetch_required_file(f"0/0/{index}.m4s")
    start_time = time.monotonic()
    status, content = playback.fetch_file("1/0/5.m4s", timeout_s=10)
    result = f"{format_response(status, content)} after {time.monotonic() - start_time:.1f} s"
exit_with_result(status == 200, "HTTP 200", result)
