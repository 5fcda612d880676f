"""Viewers with 2.74 Mbit/s downlinks start a 2 Mbit/s title whose first unit has 55% of the usual length. No fault.

Each downlink is a token bucket with a burst of 256 kB. It carries 1.37 times the largest unit in real time.
Expected: no viewer stalls after its first frame.
--control: the burst is 16 kB.
"""
import time

from delivery_support import TimedPlayer, ViewerNetwork, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result

UNIT_COUNT, FIRST_UNIT_LENGTH, UNIT_LENGTH, DOWNLINK_MBIT, VIEWER_COUNT = 20, 275_000, 500_000, 2.74, 6
BURST_BYTES = 16_000 if IS_CONTROL else 256_000

enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--gateways", 0, "--spares", 0, "--group-size", 4) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 2 * UNIT_COUNT, 0.045, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(UNIT_COUNT), UNIT_LENGTH) | {0: FIRST_UNIT_LENGTH})
    cluster.ingest_title("film", film)
    players = []
    for _ in range(VIEWER_COUNT):
        players.append(TimedPlayer(cluster, "film", group_id=network.add_path(DOWNLINK_MBIT, BURST_BYTES)))
        time.sleep(0.5)
    for player in players:
        player.wait_for_event("unit")
    time.sleep(12)
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, "no stall in a healthy group", summary)
