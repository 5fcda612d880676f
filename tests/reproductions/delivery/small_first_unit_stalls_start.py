"""Viewers with 5.5 Mbit/s downlinks start a 4 Mbit/s title whose first unit has 12 kB, like a black leader. No fault.

Each downlink is a token bucket with a burst of 16 kB. It carries 1.37 times the largest unit in real time.
Expected: no viewer stalls after its first frame.
--control: the first unit is as long as the others.
"""
import time

from delivery_support import TimedPlayer, ViewerNetwork, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result

UNIT_COUNT, UNIT_LENGTH, DOWNLINK_MBIT, VIEWER_COUNT = 20, 1_000_000, 5.5, 6

enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--gateways", 0, "--spares", 0) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 2 * UNIT_COUNT, 0.045, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(0 if IS_CONTROL else 1, UNIT_COUNT), UNIT_LENGTH))
    cluster.ingest_title("film", film)
    players = []
    for _ in range(VIEWER_COUNT):
        players.append(TimedPlayer(cluster, "film", group_id=network.add_path(DOWNLINK_MBIT)))
        time.sleep(0.5)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(12)
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall in a healthy group", summary)
