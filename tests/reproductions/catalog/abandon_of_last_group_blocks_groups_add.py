"""No group can ever be formed again if the head-end restarts after the only group was abandoned.

Two disks of the only group are lost, and the operator follows "Abandon a lost group" in docs/runbooks.md. The head-end
restarts, as when the machines are switched off to install new disks, and the two nodes start with empty disks.
Expected: `groups add` forms a group from the eight spares, and the title can be ingested again.
--control: the head-end does not restart.
"""
import shutil

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until

LOST_NODES = ["node-2", "node-5"]


def add_group(cluster):
    wait_until(lambda: [node["state"] for node in cluster.get_status()["nodes"]] == ["spare"] * 8, 30, "eight spares")
    for _ in range(3):
        result = cluster.run_cli("groups", "add")
        log_message("groups add:", result.returncode, (result.stdout + result.stderr).strip())
        if result.returncode == 0:
            return True
    return False


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    cluster.ingest_title("film", film)
    cluster.kill_processes(*LOST_NODES)
    wait_until(lambda: cluster.run_cli("groups", "abandon", 0, "--accept-data-loss").returncode == 0, 40, "abandonment")
    wait_until(lambda: not cluster.get_status()["groups"], 20, "removal of the group")
    for name in LOST_NODES:
        shutil.rmtree(cluster.directory / "data" / name)
        (cluster.directory / "data" / name).mkdir()
    cluster.start_processes(*LOST_NODES)
    if not IS_CONTROL:
        cluster.kill_processes("headend-0")
        cluster.start_processes("headend-0")
    is_added = add_group(cluster)
    is_saved = is_added and cluster.attempt_ingest(film, "--title", "film")[0]
    if not is_added:
        cluster.wipe_etcd()
        log_message("is_added after a wipe of etcd:", add_group(cluster))
exit_with_result(is_saved, "is_added=True is_saved=True", f"is_added={is_added} is_saved={is_saved}")
