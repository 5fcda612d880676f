"""`verify` reports OK and exits 0 for a title that has lost a whole rendition.

Trigger: `groups rebalance` moves one of a title's two renditions to a new group. That group's nodes are then lost, and
it is abandoned as in docs/runbooks.md. The title stays listed, with no replica of one rendition.
Expected: `verify` exits 1 for as long as the title is listed and cannot be exported.
--control: the new group is abandoned without a rebalance, so the title is complete and `verify` exits 0.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until

with LocalCluster("--group-size", 4, "--spares", 4, "--gateways", 0) as cluster:
    cluster.ingest_two_renditions("film", 20)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    if not IS_CONTROL:
        cluster.run_cli("groups", "rebalance", "--wait", check=True)
    wait_until(lambda: sum(cluster.count_replicas().values()) == 2, 20, "end of the move")
    log_message("groups of the replicas:", cluster.list_replica_groups("film"))
    cluster.kill_processes(*cluster.list_group_nodes(1))
    wait_until(lambda: cluster.run_cli("groups", "abandon", 1, "--accept-data-loss").returncode == 0, 40, "abandon", 1)
    cluster.wait_for_redundancy(1)
    cluster.wait_for_catalog()
    wait_until(lambda: 1 not in (cluster.list_replica_groups("film") or []), 20, "removal of the group's replicas")
    is_listed = "film" in cluster.list_titles()
    backup = cluster.run_cli("export", "film", "--backup", "-o", cluster.directory / "film.stripecast")
    log_message("export --backup:", backup.returncode, backup.stderr.strip())
    verification = cluster.run_cli("verify")
expected_status = int(is_listed and backup.returncode != 0)
exit_with_result(
    verification.returncode == expected_status,
    f"verify to exit {expected_status}, as is_listed={is_listed} and export --backup exits {backup.returncode}",
    f"exit status {verification.returncode}: {verification.stdout}",
)
