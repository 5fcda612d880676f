"""After `nodes replace`, the group does not fall back on the old disk if the spare stores more bytes than that disk.

During the rebuild, `titles prepare` copies a title into the group, which the spare rebuilds too. A second node dies
when the spare stores more bytes than the old disk, but still lacks a part of the group's own title.
Expected: that title is exported exactly within 60 s, because the old disk and six other nodes have it.
--control: no title is copied, and the second node dies when the spare has half of the old disk's bytes.
"""

from local_cluster import IS_CONTROL, LocalCluster, check_setup, compute_sha256, exit_with_result, wait_until
from storage_support import get_node, get_redundancy, log_events, wait_for_state

with LocalCluster("--gateways", 0, "--groups", 2, "--group-size", 4, "--link-mbit", 20) as cluster:
    film = cluster.generate_film("film.ts", 600, 2, 1)
    cluster.ingest_title("film", film)
    cluster.ingest_title("premiere", cluster.generate_film("premiere.ts", 60, 1, 2))
    [group] = cluster.list_replica_groups("film")
    check_setup(cluster.list_replica_groups("premiere") == [1 - group], "the titles are in different groups")
    old_holder, second_node = cluster.list_group_nodes(group)[1:3]

    cluster.run_cli("nodes", "replace", old_holder, check=True)
    wait_for_state(cluster, old_holder, ["replaced"])
    if not IS_CONTROL:
        cluster.run_cli("titles", "prepare", "premiere", "--viewers", 5000, "--no-wait")
    wait_until(lambda: get_node(cluster, "node-8")["stored_bytes"] > 5_000_000, 30, "progress of the rebuild")
    threshold_bytes = get_node(cluster, old_holder)["stored_bytes"] // (2 if IS_CONTROL else 1)
    wait_until(lambda: get_node(cluster, "node-8")["stored_bytes"] > threshold_bytes, 90, f"{threshold_bytes} bytes")
    check_setup(get_node(cluster, "node-8")["state"] == "rebuilding", "the spare is still rebuilding")
    cluster.kill_processes(second_node)

    wait_until(lambda: get_node(cluster, old_holder)["state"] == "active", 60)
    expected_sha256, actual_sha256 = compute_sha256(film), cluster.export_sha256("film", 120)
    log_events(cluster, 4)
    redundancy, state = get_redundancy(cluster, group), get_node(cluster, old_holder)["state"]
exit_with_result(
    actual_sha256 == expected_sha256,
    f"an export with sha256={expected_sha256}",
    f"{actual_sha256}, redundancy={redundancy}, state of the old holder: {state}",
)
