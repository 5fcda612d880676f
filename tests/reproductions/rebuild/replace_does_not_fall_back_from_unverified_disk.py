"""`nodes replace` does not fall back on the old disk while the new holder repairs the corrupt files that it inherited.

node-1 is replaced by node-8 and becomes the spare; its old layer file is corrupt. The operator later replaces node-8,
so node-1 gets the slot back, and node-3 dies. node-8 still runs with the complete slot.
Expected: the group falls back on node-8, so a viewer near the end plays 8 units within 22 s, with no stall.
--control: node-1 has no old files, so it rebuilds instead of repairing.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_data_directory, get_redundancy, log_events, wait_for_state

UNIT_COUNT = 8
MAX_DURATION_S = 22

with LocalCluster("--gateways", 0, "--link-mbit", 8) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 1400, 0.7, 1))
    cluster.run_cli("nodes", "replace", "node-1", check=True)
    wait_for_state(cluster, "node-1", ["spare"], 120)
    cluster.kill_processes("node-1")
    layer_path = find_layer_file(cluster, "node-1", "film")
    layer_path.write_bytes(bytes(layer_path.stat().st_size))
    if IS_CONTROL:
        shutil.rmtree(get_data_directory(cluster, "node-1") / "replicas")
    cluster.start_processes("node-1")
    wait_until(lambda: cluster.run_cli("nodes", "replace", "node-8").returncode == 0, 20, "the second replacement")
    time.sleep(1)
    cluster.kill_processes("node-3")
    time.sleep(3)
    start_time, player = time.monotonic(), Player(cluster, "film", "--from", 1360)
    wait_until(lambda: len(player.list_events("unit")) >= UNIT_COUNT, 60)
    duration_s, stall_count = time.monotonic() - start_time, len(player.list_events("stall"))
    log_message(f"redundancy={get_redundancy(cluster)}")
    log_events(cluster, 6)
exit_with_result(
    duration_s <= MAX_DURATION_S and stall_count == 0,
    f"duration_s<={MAX_DURATION_S} stall_count=0",
    f"duration_s={duration_s:.1f} stall_count={stall_count}",
)
