"""A node that restarts while etcd is down rebuilds nothing, although its own commit markers name what it lacks.

etcd stops, and node-1 restarts without the files of a title, as after a crash during its rebuild.
Expected: node-1 has the title again within 130 s, because all of its peers answer.
--control: etcd keeps running.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from storage_support import find_layer_file

TIMEOUT_S = 130  # Covers a periodic merge of the markers.

with LocalCluster("--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 28, 0.3, 1))
    layer_file = find_layer_file(cluster, "node-1", "film")
    cluster.kill_processes("node-1", *([] if IS_CONTROL else ["etcd-0"]))
    layer_file.unlink()
    layer_file.with_suffix(".manifest").unlink()
    cluster.start_processes("node-1")
    is_rebuilt = bool(wait_until(layer_file.exists, TIMEOUT_S))
exit_with_result(is_rebuilt, f"is_rebuilt=True within {TIMEOUT_S} s", f"is_rebuilt={is_rebuilt}")
