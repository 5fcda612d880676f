"""`nodes replace` makes a readable title unreadable if the replaced node has its only intact manifest.

Trigger: in a group of three, two copies of a title's manifest are corrupt, which no node has noticed. The third node is
replaced, and keeps running with its disk.
Expected: the title is still exported. The new holder reads from the old one what its peers cannot supply.
--control: no node is replaced.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_redundancy, invert_byte, list_damaged_titles

with LocalCluster("--group-size", 3, "--spares", 1, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    names = cluster.list_group_nodes(0)
    for name in names[1:]:
        invert_byte(find_layer_file(cluster, name, "film").with_suffix(".manifest"), 100)
    if not IS_CONTROL:
        cluster.run_cli("nodes", "replace", names[0], check=True)
    time.sleep(5)
    is_exported = wait_until(lambda: cluster.export_sha256("film", 20) == expected_sha256, 25, interval_s=1)
    log_message(f"redundancy={get_redundancy(cluster)} damaged_titles={list_damaged_titles(cluster)}")
    actual_sha256 = cluster.export_sha256("film", 20)
exit_with_result(is_exported, f"sha256={expected_sha256}", actual_sha256)
