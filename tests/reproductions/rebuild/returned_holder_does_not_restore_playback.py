"""Titles stay unreadable long after an old holder has returned with all the missing data (regression against 0.2.0).

The layer file of node-1 is corrupt, and node-2 is down for longer than spare_delay_s, so the spare's rebuild ends
with lost pieces. node-2 then returns with its intact disk, which leaves node-1 as the only faulty node. A viewer then
plays from near the end of the title.
Expected: a viewer that starts 4 s after that return plays 8 units (16 s) within 22 s.
--control: there is no spare, so node-2 keeps its slot.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_redundancy, log_events, wait_for_state

OPTIONS = ["--gateways", 0, "--link-mbit", 8, "--spares", int(not IS_CONTROL), "--set", "headend.spare_delay_s=2"]
UNIT_COUNT = 8
MAX_DURATION_S = 22

with LocalCluster(*OPTIONS) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 1400, 0.7, 1))
    layer_path = find_layer_file(cluster, "node-1", "film")
    with open(layer_path, "r+b") as layer_file:
        layer_file.write(bytes(layer_path.stat().st_size))
    cluster.kill_processes("node-2")
    if not IS_CONTROL:
        wait_for_state(cluster, "node-8", ["active"], 120)
        cluster.wait_for_redundancy(1, 120)
    time.sleep(3)
    cluster.start_processes("node-2")
    log_message("node-2 has returned")
    time.sleep(4)
    start_time, player = time.monotonic(), Player(cluster, "film", "--from", 1360)
    wait_until(lambda: len(player.list_events("unit")) >= UNIT_COUNT, 60)
    duration_s = time.monotonic() - start_time
    log_message(f"redundancy={get_redundancy(cluster)} stall_count={len(player.list_events('stall'))}")
    log_events(cluster, 4)
exit_with_result(duration_s <= MAX_DURATION_S, f"duration_s<={MAX_DURATION_S}", f"duration_s={duration_s:.1f}")
