"""`verify` reports OK, and the count of damaged titles is 0, for a listed title that has lost a whole rendition.

A rebalance moves one of a title's two renditions to a new group. That group loses two nodes and is abandoned.
Expected: the title leaves the catalog, or else `verify` exits 1 and `damaged_title_count` is 1.
--control: the group is not abandoned.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until

with LocalCluster("--gateways", 0, "--group-size", 4, "--spares", 4) as cluster:
    cluster.ingest_title(
        "film", cluster.generate_film("low.mp4", 30, 1, 1), cluster.generate_film("high.mp4", 30, 1.1, 1)
    )
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "rebalance", "--wait", check=True)
    wait_until(lambda: cluster.list_replica_groups("film") == [0, 1], 30, "one rendition in each group")
    cluster.kill_processes(*cluster.list_group_nodes(1)[:2])
    time.sleep(4)
    if not IS_CONTROL:
        cluster.run_cli("groups", "abandon", 1, "--accept-data-loss", check=True)
    time.sleep(6)
    cluster.wait_for_catalog()

    is_listed = "film" in cluster.list_titles()
    for rendition in (0, 1):
        export = cluster.run_cli("export", "film", "--rendition", rendition, "-o", cluster.directory / "export.mp4")
        log_message(f"export of rendition={rendition}: exit_status={export.returncode} {export.stderr.strip()}")
    verification = cluster.run_cli("verify")
    damaged_title_count = cluster.call_api("GET", "/v1/catalog")[1]["damaged_title_count"]
exit_with_result(
    not is_listed or (verification.returncode, damaged_title_count) == (1, 1),
    "is_listed=False, or verify with exit_status=1 and damaged_title_count=1",
    f"is_listed={is_listed}, exit_status={verification.returncode}, damaged_title_count={damaged_title_count}, "
    f"output={verification.stdout.partition(chr(10))[0]!r}",
)
