"""After the last group is abandoned, a restarted head-end never forms a group, so no backup can be restored.

Trigger: the only group loses two disks and is abandoned as in docs/runbooks.md. The head-end restarts before
`groups add`, for example while the operator waits for new disks.
Expected: `groups add` forms a group from the eight spares, and `ingest` restores the backup.
--control: the head-end is not restarted.
"""
import shutil

from local_cluster import IS_CONTROL, LocalCluster, compute_sha256, exit_with_result, log_message, wait_until

ATTEMPT_COUNT = 3

with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    film, backup_path = cluster.generate_film("film.ts", 20, 0.3, 1), cluster.directory / "film.stripecast"
    cluster.ingest_title("film", film)
    cluster.run_cli("export", "film", "--backup", "-o", backup_path, check=True)
    node_names = cluster.list_group_nodes(0)[-2:]
    cluster.kill_processes(*node_names)
    wait_until(lambda: cluster.run_cli("groups", "abandon", 0, "--accept-data-loss").returncode == 0, 40, "abandon", 1)
    for name in node_names:
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.start_processes(*node_names)
    wait_until(lambda: cluster.get_status().get("spare_count") == 8, 30, "8 spares")
    if not IS_CONTROL:
        cluster.kill_processes("headend-0")
        cluster.start_processes("headend-0")
        wait_until(lambda: cluster.get_status().get("spare_count") == 8, 30, "8 spares after the restart")
    for attempt_index in range(ATTEMPT_COUNT):
        result = cluster.run_cli("groups", "add")
        log_message(f"attempt {attempt_index}: exit status {result.returncode}", result.stderr.strip())
        if result.returncode == 0:
            result = cluster.run_cli("ingest", backup_path)
            break
    is_restored = result.returncode == 0 and cluster.export_sha256("film") == compute_sha256(film)
    if not is_restored:
        cluster.wipe_etcd()
        retry = cluster.run_cli("groups", "add")
        log_message(f"after a wipe of etcd: exit status {retry.returncode}", retry.stderr.strip())
exit_with_result(is_restored, "a new group with the restored title", result.stdout + result.stderr)
