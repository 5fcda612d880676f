"""A running node does not notice a truncated layer file if the same replica has one unrecoverable piece.

The first stripe of a title is corrupt on node-1 and node-2, and `verify` has found that. The layer file of node-1 is
then truncated, which parity can repair for every other stripe.
Expected: within 20 s, node-1 restores the file's length, or the group shows a repair.
--control: the first stripe is corrupt on node-2 and node-3 instead.
"""
import os
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_redundancy, invert_byte, list_damaged_titles

with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 140, 0.5, 1))
    for name in ("node-2", "node-3" if IS_CONTROL else "node-1"):
        invert_byte(find_layer_file(cluster, name, "film"), 100)
    check_setup(cluster.run_cli("verify", "film").returncode == 1, "verify finds no damage")
    wait_until(lambda: list_damaged_titles(cluster), 10, "a damaged title")
    time.sleep(2)
    cluster.wait_for_redundancy(1)

    layer_path = find_layer_file(cluster, "node-1", "film")
    expected_size = layer_path.stat().st_size
    os.truncate(layer_path, expected_size // 4)
    wait_until(lambda: layer_path.stat().st_size == expected_size, 20)
    actual_size, redundancy = layer_path.stat().st_size, get_redundancy(cluster)
    log_message("maintenance of node-4: exit_status =", cluster.run_cli("nodes", "maintenance", "node-4").returncode)
exit_with_result(
    actual_size == expected_size or redundancy not in ("full", "damaged"),
    f"size={expected_size} or a repair in the status",
    f"size={actual_size} redundancy={redundancy}",
)
