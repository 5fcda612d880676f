"""A readable title becomes unreadable when a spare replaces a read-only disk, and the old holder is never used for
repair.

node-2 has one corrupt byte that nothing has read yet. The file system of node-1 becomes read-only, with all data
intact. The spare's rebuild cannot recover that stripe. node-1 keeps running.
Expected: the title is exported exactly within 45 s of the end of the rebuild.
--control: the file system of node-1 becomes writable again after the rebuild.
"""

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    compute_sha256,
    enter_private_namespaces,
    exit_with_result,
    run_command,
    wait_until,
)
from storage_support import (
    find_layer_file,
    get_data_directory,
    invert_byte,
    list_damaged_titles,
    log_events,
    make_read_only,
    wait_for_state,
)

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 28, 1, 1)
    cluster.ingest_title("film", film)
    invert_byte(find_layer_file(cluster, "node-2", "film"), 1000)
    make_read_only(cluster, "node-1")
    wait_for_state(cluster, "node-8", ["active"])
    if IS_CONTROL:
        run_command("umount", "--lazy", get_data_directory(cluster, "node-1"))

    expected_sha256 = compute_sha256(film)
    wait_until(lambda: cluster.export_sha256("film") == expected_sha256, 45, interval_s=2)
    actual_sha256, damaged_titles = cluster.export_sha256("film"), list_damaged_titles(cluster)
    log_events(cluster, 5)
exit_with_result(
    actual_sha256 == expected_sha256,
    f"an export with sha256={expected_sha256}",
    f"{actual_sha256}, damaged_titles={damaged_titles}",
)
