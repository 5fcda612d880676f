"""One failed disk makes the titles that are read from it "damaged" although no unit is lost, which blocks a drain.

One node's disk has one corrupt byte and becomes read-only, and the title is exported once. The cluster has no spare.
Expected: `titles --damaged` lists nothing, and the group, which has one failed node, is drained within 60 s.
--control: the node is killed instead, so that all of its data is unreadable.
"""
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    compute_sha256,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    wait_until,
)
from storage_support import find_layer_file, invert_byte, list_damaged_titles, make_read_only, wait_for_state

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--groups", 2, "--spares", 0) as cluster:
    film = cluster.generate_film("film.ts", 112, 1, 1)
    cluster.ingest_title("film", film)
    [group] = cluster.list_replica_groups("film")
    name = cluster.list_group_nodes(group)[1]
    if IS_CONTROL:
        cluster.kill_processes(name)
    else:
        layer_file = find_layer_file(cluster, name, "film")
        for offset in (0, layer_file.stat().st_size - 1):  # At most one of the two pieces is a parity.
            invert_byte(layer_file, offset)
        make_read_only(cluster, name)
    check_setup(cluster.export_sha256("film") == compute_sha256(film), "an exact export with one failed disk")
    wait_for_state(cluster, name, ["disk_failed", "down"])
    cluster.kill_processes(name)
    time.sleep(3)
    check_setup(cluster.export_sha256("film") == compute_sha256(film), f"an exact export without {name}")
    damaged_titles = list_damaged_titles(cluster)
    log_message("catalog summary:", cluster.call_api("GET", "/v1/catalog")[1])
    cluster.run_cli("groups", "drain", group, check=True)
    is_drained = bool(wait_until(lambda: cluster.count_replicas().get(group) == 0, 60))
exit_with_result(
    not damaged_titles and is_drained,
    "damaged_titles=[], is_drained=True",
    f"damaged_titles={damaged_titles}, is_drained={is_drained}",
)
