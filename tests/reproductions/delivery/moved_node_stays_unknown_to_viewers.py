"""While etcd is down, a node restarts on new ports. Viewers start 10 s later, and then another node is killed.

The moved node is healthy, and its peers know its address, so the group has one faulty node.
Expected: the viewers play for 30 s after the kill without a stall.
--control: the node restarts on its old ports.
"""
import time

from delivery_support import TimedPlayer, change_node_ports, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result, log_message

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 200, 0.3, 1))
    early_players = [TimedPlayer(cluster, "film", "--from", index * 10) for index in range(4)]
    for player in early_players:
        player.wait_for_event("unit")
    moved_node, killed_node = cluster.list_group_nodes(0)[1:3]
    cluster.kill_processes("etcd-0", moved_node)
    if not IS_CONTROL:
        change_node_ports(cluster, moved_node, 7410)
    cluster.start_processes(moved_node)
    time.sleep(10)
    players = [TimedPlayer(cluster, "film", "--from", index * 14) for index in range(8)]
    for player in players:
        player.wait_for_event("unit")
    time.sleep(15)
    check_setup(summarize_stalls(players + early_players)[0] == 0, "a viewer has stalled before the kill")
    cluster.kill_processes(killed_node)
    time.sleep(30)
    log_message("viewers that were connected during the restart:", summarize_stalls(early_players)[1])
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall with one dead node", summary)
