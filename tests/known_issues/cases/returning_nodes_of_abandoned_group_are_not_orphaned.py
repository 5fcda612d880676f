"""The nodes of an abandoned group return with every file, but its titles cannot be listed or exported.

Promise (docs/runbooks.md: "Nodes of an abandoned group that return with files are `orphaned`").
Trigger: two nodes of a group of eight are down, which is the smallest fault that permits `groups abandon`. They
return afterwards.
Expected: `export --orphaned` writes the title, since all eight disks still have its files. In the control, all
eight nodes are down during the abandonment.
"""

import time

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until
from tests.known_issues.support.operator_support import OperatedCluster

with OperatedCluster("--group-size", 8, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 40, 0.2, 1))
    nodes = cluster.list_group_nodes(0)
    down_nodes = nodes if IS_CONTROL else nodes[:2]
    cluster.kill_processes(*down_nodes)
    time.sleep(3)
    wait_until(
        lambda: cluster.run_logged("groups", "abandon", 0, "--accept-data-loss").returncode == 0, 30, "abandonment", 1
    )
    time.sleep(3)
    cluster.start_processes(*down_nodes)
    time.sleep(8)
    states = sorted({node["state"] for node in cluster.get_status()["nodes"]})
    disk_count = sum(any((cluster.directory / "data" / node).glob("replicas/*")) for node in nodes)
    result = cluster.run_logged("export", "film", "--orphaned", "--backup", "-o", cluster.directory / "film.stripecast")
    exit_with_result(
        result.returncode == 0,
        "an export",
        f"exit status {result.returncode} ({result.output}), with node states {states} and files on {disk_count} disks",
    )
