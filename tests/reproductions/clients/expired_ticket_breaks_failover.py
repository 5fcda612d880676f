"""Viewers that have played for 12 h must survive single node failures without a head-end. A title may last 55 h.

The wall clock of all processes advances by 12 h. 20 s later the head-end stops, a node restarts, and later another
dies.
--control: the clock advances by 11 h.
"""
import time

from delivery_support import TimedPlayer, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result
from wall_clock import install_wall_clock

set_clock_offset = install_wall_clock()
with LocalCluster("--gateways", 0, "--set", 'headend.catalog.mirrors="off"') as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 400, 0.3, 1))
    players = [TimedPlayer(cluster, "film", "--from", index * 18) for index in range(16)]
    for player in players:
        player.wait_for_event("unit")
    restarted_node, killed_node = cluster.list_group_nodes(0)[1:6:4]
    set_clock_offset((11 if IS_CONTROL else 12) * 3600)
    time.sleep(20)
    cluster.kill_processes("headend-0", restarted_node)
    cluster.start_processes(restarted_node)
    time.sleep(15)
    check_setup(summarize_stalls(players)[0] == 0, "a viewer has stalled before the kill")
    cluster.kill_processes(killed_node)
    time.sleep(20)
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall with one dead node", summary)
