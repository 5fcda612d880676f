"""One viewer plays a title with a few large units on a group that is idle apart from it, and has one dead node.

A node sends such a unit in 1.7 s, so admission accepts the title. The title has 3 s GOPs.
Expected: the viewer is refused, or it plays without a stall.
--control: no node is dead.
"""
import os
import time

from delivery_support import TimedPlayer, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, log_message, wait_until

LINK_MBIT, GOP_S, SEND_TIME_S = 20, float(os.environ.get("GOP_S", 3)), float(os.environ.get("SEND_TIME_S", 1.7))
LARGE_UNIT_INDEX, LARGE_UNIT_LENGTH = 5, int(SEND_TIME_S * (LINK_MBIT - 0.3) * 0.95e6 / 8)

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--spares", 0, "--link-mbit", LINK_MBIT, "--group-size", 4) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 120, 0.5, GOP_S)
    # Units 3 to 5 form one stripe, so at least three of the four nodes store a large unit.
    pad_fragments(film, {index: LARGE_UNIT_LENGTH for index in (3, 4, 5)})
    cluster.ingest_title("film", film)
    players = []
    for name in cluster.list_group_nodes(0):
        if not IS_CONTROL:
            cluster.kill_processes(name)
            time.sleep(3)
        players.append(player := TimedPlayer(cluster, "film"))
        wait_until(lambda: player.events, 20, "first event")
        if "resource=" in player.events[0].get("message", ""):
            exit_with_result(True, "a refusal or no stall", player.events[0]["message"])
        wait_until(lambda: len(player.list_events("unit")) > LARGE_UNIT_INDEX, 30)
        log_message(f"dead_node={None if IS_CONTROL else name} stalls_s={player.list_stall_durations()}")
        player.process.terminate()
        if not IS_CONTROL:
            cluster.start_processes(name)
            time.sleep(2)
            cluster.wait_for_redundancy(1)
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "a refusal or no stall", summary)
