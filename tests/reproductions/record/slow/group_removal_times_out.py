"""The runbook's `groups remove` fails for a group that has a few days of positions.

The nodes have 150 records in each bucket file, which is 7% of the 30 days that docs/positions.md computes. No fault.
Expected: `groups drain 0 --wait` and then `groups remove 0` exit 0.
--control: the nodes have no archived positions.
"""
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from streams_support import add_archived_positions

with LocalCluster("--group-size", 3, "--spares", 3, "--gateways", 0, "--link-mbit", 1000) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    if not IS_CONTROL:
        add_archived_positions(cluster, records_per_bucket=150, age_s=86400)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "drain", 0, "--wait", check=True)
    result = cluster.run_cli("groups", "remove", 0, timeout_s=200)
exit_with_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}: {result.stderr}")
