"""Viewers with 5.2 Mbit/s downlinks start a title with a constant 4 Mbit/s. No fault.

Each downlink is a token bucket with a burst of 1 MB. It carries 1.3 times every unit in real time.
Expected: no viewer stalls after its first frame.
--control: the burst is 16 kB.
"""
import time

from delivery_support import TimedPlayer, ViewerNetwork, encode_constant_rate_film, pad_fragments, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result

UNIT_COUNT, UNIT_LENGTH, DOWNLINK_MBIT, VIEWER_COUNT = 20, 1_000_000, 5.2, 6
BURST_BYTES = 16_000 if IS_CONTROL else 1_000_000

enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--gateways", 0, "--spares", 0, "--group-size", 4) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 2 * UNIT_COUNT, 0.045, gop_s=2)
    pad_fragments(film, dict.fromkeys(range(UNIT_COUNT), UNIT_LENGTH))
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
