"""After 0.2.0 abandoned the group with a gateway stream's position, the stream resumes at 0 s without an error.

The title has one rendition in each of two groups. A playback stops at 41 s. The group of the highest rendition is lost
and abandoned with the programs of 0.2.0 (--old-binaries DIRECTORY). The cluster is upgraded, and the title is replaced.
Expected: the resume gets 404, because the position is lost.
--control: the upgrade precedes the abandonment.
"""
import sys
import time
from pathlib import Path

import local_cluster
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, wait_until
from streams_support import ingest_split_title

NEW_BINARY_DIRECTORY = local_cluster.BINARY_DIRECTORY
local_cluster.BINARY_DIRECTORY = Path(sys.argv[sys.argv.index("--old-binaries") + 1]).resolve()


def upgrade_cluster(node_names):
    cluster.stop_cluster()
    local_cluster.BINARY_DIRECTORY = NEW_BINARY_DIRECTORY
    cluster.start_processes("etcd-0", "headend-0", *node_names)
    cluster.wait_for_catalog()
    time.sleep(3)


with LocalCluster("--group-size", 3, "--spares", 3) as cluster:
    ingest_split_title(cluster, "film", 60)
    lost_nodes, other_nodes = cluster.list_group_nodes(0), cluster.list_group_nodes(1)
    path = f"/v1/streams/{Playback(cluster, 'film').report_position(41, 'stopped')}/resume"
    time.sleep(3)
    if IS_CONTROL:
        upgrade_cluster(lost_nodes + other_nodes)
    cluster.kill_processes(*lost_nodes)
    wait_until(
        lambda: not cluster.run_cli("groups", "abandon", 0, "--accept-data-loss").returncode, 40, "abandonment", 1
    )
    if not IS_CONTROL:
        upgrade_cluster(other_nodes)
    cluster.ingest_title("film", cluster.directory / "high.mp4", "--replace")
    wait_until(lambda: cluster.call_api("POST", path)[0] != 503, 20, "an answer", 0.5)
    status, content = cluster.call_api("POST", path)
exit_with_result(status == 404, "HTTP 404", f"HTTP {status} with start_s={content.get('start_s')}")
