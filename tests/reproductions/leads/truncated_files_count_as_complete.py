"""A node that starts with every layer file truncated to 0 bytes is `active` and rebuilds nothing.

Trigger: node-1's layer files are empty after a crash and a file system repair, or an interrupted copy of its disk. It
restarts, the group is `full`, and 15 s later node-2 dies.
Expected: "A node rebuilds whatever its slot should hold and its disk lacks", so the title exports.
--control: the files are removed instead.
"""
import os
import time

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result
from storage_support import find_layer_file, get_node

with LocalCluster("--gateways", 0, "--spares", 0) as cluster:
    film = cluster.generate_film("film.ts", 30, 0.3, 1)
    expected_sha256 = compute_sha256(film)
    cluster.ingest_title("film", film)
    layer_path = find_layer_file(cluster, "node-1", "film")
    cluster.kill_processes("node-1")
    layer_path.unlink() if IS_CONTROL else os.truncate(layer_path, 0)
    cluster.start_processes("node-1")
    time.sleep(15)
    cluster.wait_for_redundancy(1)
    stored_bytes = [get_node(cluster, name)["stored_bytes"] for name in ("node-1", "node-2")]
    cluster.kill_processes("node-2")
    sha256 = cluster.export_sha256("film", 30)
exit_with_result(
    sha256 == expected_sha256,
    "an exact export",
    f"full redundancy with stored_bytes={stored_bytes}, "
    f"then {'an exact export' if sha256 == expected_sha256 else sha256}",
)
