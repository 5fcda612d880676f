"""The repair of a lost `replicas` directory omits empty layer files, so a later restart blocks the group.

A title of one unit has an empty layer file on six slots. One of those nodes loses its `replicas` directory while it
runs, repairs it, and the group is `full`. Another node then dies for good, and the first one restarts.
Expected: the restarted node is `active`, and the spare rebuilds the slot of the dead node.
--control: the directory is not removed.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from storage_support import find_layer_file, get_data_directory, get_node, get_redundancy

with LocalCluster("--gateways", 0, "--set", "headend.spare_delay_s=5") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 60, 0.5, 1))
    cluster.ingest_title("trailer", cluster.generate_film("trailer.ts", 2, 0.5, 2))
    names = cluster.list_group_nodes(0)
    name, dead_name, *_ = [name for name in names if not find_layer_file(cluster, name, "trailer").stat().st_size]
    layer_path = find_layer_file(cluster, name, "film")
    if not IS_CONTROL:
        shutil.rmtree(get_data_directory(cluster, name) / "replicas")
    wait_until(layer_path.exists, 20, "the repair")
    time.sleep(3)
    cluster.wait_for_redundancy(1)
    log_message("verify: exit_status =", cluster.run_cli("verify").returncode)

    cluster.kill_processes(dead_name, name)
    cluster.start_processes(name)
    time.sleep(3)
    wait_until(lambda: get_redundancy(cluster) == "full", 25)
    redundancy = get_redundancy(cluster)
    log_message({node: get_node(cluster, node)["state"] for node in (name, dead_name, "node-8")})
    if redundancy != "full":
        log_message("admission:", cluster.call_api("POST", "/v1/streams", {"title": "film"}))
exit_with_result(redundancy == "full", "redundancy=full", f"redundancy={redundancy}")
