"""A group whose only running nodes have failed disks can never be abandoned (regression).

Trigger: two nodes of a group of three die, and the disk of the third fails while its process runs on. A title is then
saved in the other group, which changes the catalog's stamp. Needs root and a loop device.
Expected: `groups abandon` succeeds, as before 721e6d8.
--control: the third node is killed too.
"""
import time

from formation_support import fail_disks, move_data_to_loop_devices
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result

enter_private_namespaces()
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 6, 0.3, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    names = cluster.list_group_nodes(1)
    move_data_to_loop_devices(cluster, names[:1], 2)
    time.sleep(3)
    fail_disks(cluster, names[:1])
    cluster.kill_processes(*names[not IS_CONTROL :])
    time.sleep(5)
    cluster.ingest_title("c", film)
    time.sleep(5)
    result = cluster.run_cli("groups", "abandon", 1, "--accept-data-loss")
exit_with_result(result.returncode == 0, "Abandoned group 1", result.stdout + result.stderr)
