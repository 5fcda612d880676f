"""A spare whose writes fail for 3 s reports its rebuild as complete, and the group as `full`, with most titles missing.

node-1 dies, and the spare's file system is read-only for 3 s during the rebuild. No other node has a fault.
Expected: while the spare lacks titles, the redundancy is not `full` and `nodes maintenance node-2` is refused.
--control: the file system stays writable.
"""
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    run_command,
    wait_until,
)
from storage_support import (
    get_data_directory,
    get_node,
    get_redundancy,
    list_damaged_titles,
    log_events,
    make_read_only,
    wait_for_state,
)

TITLE_COUNT = 4

enter_private_namespaces()
with LocalCluster("--gateways", 0, "--link-mbit", 20) as cluster:
    film = cluster.generate_film("film.ts", 700, 1, 1)
    for index in range(TITLE_COUNT):
        cluster.ingest_title(f"title-{index}", film)
    cluster.kill_processes("node-1")
    wait_for_state(cluster, "node-8", ["rebuilding"])
    time.sleep(1)
    spare_directory = get_data_directory(cluster, "node-8")
    if not IS_CONTROL:
        make_read_only(cluster, "node-8")
        time.sleep(3)
        run_command("umount", "--lazy", spare_directory)

    wait_until(lambda: cluster.run_cli("nodes", "maintenance", "node-2").returncode == 0, 120, "maintenance", 0.3)
    stored_title_count = len(list(spare_directory.glob("replicas/*.layer0")))
    redundancy, spare_state = get_redundancy(cluster), get_node(cluster, "node-8")["state"]
    log_events(cluster, 6)
    log_message("damaged titles:", list_damaged_titles(cluster))
    cluster.kill_processes("node-2")
    log_message("export while node-2 is in maintenance:", cluster.export_sha256("title-0"))
exit_with_result(
    stored_title_count == TITLE_COUNT,
    f"{TITLE_COUNT} titles on the spare when the maintenance of node-2 is granted",
    f"{stored_title_count} titles, redundancy={redundancy}, spare_state={spare_state}",
)
