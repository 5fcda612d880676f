"""`groups abandon` calls a group with two unreadable disks readable, and refuses it, while their processes run.

Trigger: the file systems of two nodes of one group fail, and the catalog does not change afterwards. Needs root and
loop devices.
Expected: `groups abandon` succeeds, since `status` shows the group as `unavailable` and no drain can end.
--control: the two nodes are killed after their disks have failed.
"""
import time

from formation_support import fail_disks, move_data_to_loop_devices
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, log_message

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 4, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 6, 0.3, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    names = cluster.list_group_nodes(1)[:2]
    move_data_to_loop_devices(cluster, names, 2)
    time.sleep(5)
    fail_disks(cluster, names)
    if IS_CONTROL:
        cluster.kill_processes(*names)
    time.sleep(10)
    log_message("redundancy:", cluster.get_status()["groups"][1]["redundancy"])
    log_message("titles --damaged:", cluster.run_cli("titles", "--damaged").stdout)
    result = cluster.run_cli("groups", "abandon", 1, "--accept-data-loss")
exit_with_result(result.returncode == 0, "Abandoned group 1", result.stdout + result.stderr)
