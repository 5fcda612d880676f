"""A manifest file that has the content of another replica's manifest is never repaired, and its slot counts as healthy.

Trigger: on one stopped node, a misdirected write or a file system repair gives the manifest of title "a" the blocks of
the manifest of "b". `verify` runs twice, and another node then dies.
Expected: "Corrupt pieces and manifests are repaired", so "a" exports.
--control: the manifest is overwritten with zeros.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message
from storage_support import find_layer_file, get_redundancy, list_damaged_titles

with LocalCluster("--gateways", 0, "--spares", 0) as cluster:
    for seed, title in enumerate("ab"):
        cluster.ingest_title(title, cluster.generate_film(f"{title}.ts", 30, 0.3, seed + 1))
    expected_sha256 = compute_sha256(cluster.directory / "a.ts")
    path, other_path = (find_layer_file(cluster, "node-1", title).with_suffix(".manifest") for title in "ab")
    cluster.kill_processes("node-1")
    path.write_bytes(bytes(path.stat().st_size) if IS_CONTROL else other_path.read_bytes())
    cluster.start_processes("node-1")
    time.sleep(3)
    cluster.wait_for_redundancy(1)
    for _ in range(2):
        log_message("verify:", cluster.run_cli("verify", "a").stdout.strip())
        time.sleep(6)
    state = f"redundancy={get_redundancy(cluster)} damaged_titles={list_damaged_titles(cluster)}"
    cluster.kill_processes("node-2")
    sha256 = cluster.export_sha256("a", 25)
exit_with_result(
    sha256 == expected_sha256, "an exact export", "the same" if sha256 == expected_sha256 else f"{state}, then {sha256}"
)
