"""A group whose two lost disks were swapped for empty ones cannot be abandoned: "its titles are readable".

Trigger: two nodes of a group restart with empty disks. `titles --damaged` lists the group's title, its export fails,
and the operator follows "Abandon a lost group" in docs/runbooks.md.
Expected: the group is abandoned, because "a group that has lost too many disks cannot be drained".
--control: the two nodes stay down.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 20, 0.3, 1))
    [group] = cluster.list_replica_groups("film")
    node_names = cluster.list_group_nodes(group)[:2]
    cluster.kill_processes(*node_names)
    for name in node_names:
        shutil.rmtree(cluster.directory / "data" / name)
        (cluster.directory / "data" / name).mkdir()
    if not IS_CONTROL:
        cluster.start_processes(*node_names)
    time.sleep(22)
    check_setup("film" in cluster.run_cli("titles", "--damaged").stdout, "the title is not damaged")
    check_setup(cluster.export_sha256("film", timeout_s=8).startswith("error"), "the title is readable")
    result = cluster.run_cli("groups", "abandon", group, "--accept-data-loss")
exit_with_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}: {result.stderr}")
