"""After a power loss on all servers, a player that reports every 2 s resumes at the playing unit or the one before
(promise 3).

The player's reports fall 0.1 s before the ends of units. The servers die 0.15 s after an acknowledged report, when the
next unit has begun. The control kills them 0.7 s later, in the same unit.
"""
import time

from local_cluster import IS_CONTROL, SEGMENT_DURATION_S, LocalCluster, exit_with_result, sleep_until
from streams_support import LinkPlayback, sign_link

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    playback, nodes = LinkPlayback(cluster, sign_link(cluster, title="film")), cluster.list_group_nodes(0)
    start_time = time.monotonic()
    for position_s in (1.9, 3.9, 5.9, 7.9):
        sleep_until(start_time + position_s)
        playback.report_position(position_s, "playing")
    sleep_until(start_time + (8.75 if IS_CONTROL else 8.05))
    playing_unit = int((time.monotonic() - start_time) / SEGMENT_DURATION_S)
    cluster.kill_processes(*nodes, "gateway-0", "headend-0", "etcd-0")
    cluster.start_cluster()
    cluster.wait_for_redundancy(1)
    resumed_unit = int(
        LinkPlayback(cluster, sign_link(cluster, title="film"), stream_id=playback.stream_id).position_s
        / SEGMENT_DURATION_S
        + 0.05
    )
    exit_with_result(
        playing_unit - resumed_unit in (0, 1), f"unit {playing_unit - 1} or {playing_unit}", f"unit {resumed_unit}"
    )
