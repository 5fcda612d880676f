"""One node pauses for 4 s while viewers with downlinks of 4.12 Mbit/s play a title with 3 s GOPs.

Two of every three units have 4 Mbit/s, and the third 1 Mbit/s. The downlinks exceed the documented minimum: they carry
1.03 times the largest unit in real time, and 1.37 times the mean rate.
Expected: no viewer stalls.
--control: the title has 2 s GOPs. --no-fault: the title has 3 s GOPs, and no node pauses.
"""
import os
import signal
import sys
import time

from delivery_support import TimedPlayer, ViewerNetwork, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, check_setup, enter_private_namespaces, exit_with_result

DURATION_S, VIEWER_COUNT, DOWNLINK_RATIO = 300, 32, float(os.environ.get("DOWNLINK_RATIO", 1.03))
PEAK_MBIT, GOP_S = 4, 2 if IS_CONTROL else 3

enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--group-size", 4, "--gateways", 0, "--spares", 0) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", DURATION_S, PEAK_MBIT / 4, GOP_S)
    pad_fragments(film, {index: PEAK_MBIT * GOP_S * 125_000 for index in range(DURATION_S // GOP_S) if index % 3})
    cluster.ingest_title("film", film)
    downlink_mbit = DOWNLINK_RATIO * PEAK_MBIT
    players = []
    for index in range(VIEWER_COUNT):
        players.append(TimedPlayer(cluster, "film", "--from", 3 + index * 7, group_id=network.add_path(downlink_mbit)))
        time.sleep(0.17)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(20)  # Every buffer is full by then.
    check_setup(summarize_stalls(players)[0] == 0, f"before the fault, {summarize_stalls(players)[1]}")
    if "--no-fault" not in sys.argv:
        cluster.signal_process("node-1", signal.SIGSTOP)
    time.sleep(4)
    cluster.signal_process("node-1", signal.SIGCONT)
    time.sleep(10)
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, f"no stall on downlinks of {downlink_mbit:.1f} Mbit/s", summary)
