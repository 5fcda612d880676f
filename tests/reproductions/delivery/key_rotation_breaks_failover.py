"""The keys are rotated while viewers play. 20 s later the head-end stops, a node restarts, and later another one dies.

The group never has two faulty nodes, and failover needs no head-end.
Expected: the viewers play for 30 s after the kill without a stall.
--control: the keys are not rotated.
"""
import time

from delivery_support import TimedPlayer, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 200, 0.3, 1))
    players = [TimedPlayer(cluster, "film", "--from", index * 14) for index in range(8)]
    for player in players:
        player.wait_for_event("unit")
    restarted_node, killed_node = cluster.list_group_nodes(0)[1:3]
    for step in () if IS_CONTROL else (["add"], ["activate", 2], ["remove", 1]):
        cluster.run_cli("keys", *step, check=True)
        time.sleep(5)
    time.sleep(20)
    cluster.kill_processes("headend-0", restarted_node)
    cluster.start_processes(restarted_node)
    time.sleep(15)
    check_setup(summarize_stalls(players)[0] == 0, "a viewer has stalled before the kill")
    cluster.kill_processes(killed_node)
    time.sleep(30)
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall with one dead node", summary)
