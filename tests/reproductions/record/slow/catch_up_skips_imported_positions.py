"""A node's catch-up never copies the old positions that `groups remove` has imported, so later single faults lose them.

A customer stops at 41 s in group 0, two hours earlier by the servers' clocks. Group 0 is removed while one node of
group 1 is down. That node returns. Later a second node gets a disk from before the removal. Later still, the third one
dies. The group of three is `full` again after each of the first two faults, so there is never more than one.
Expected: the stream resumes at 40 s.
--control: the position is two minutes old at the removal.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response
from record_support import start_with_clock_offset
from streams_support import LinkPlayback, list_account, sign_link

OFFSET_S = 120 if IS_CONTROL else 7200


def restart_node(cluster, name):
    start_with_clock_offset(cluster, OFFSET_S, name)
    time.sleep(4)
    cluster.wait_for_redundancy(1)


with LocalCluster("--group-size", 3, "--spares", 3) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    stream_id = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer")).report_position(
        41, "stopped"
    )
    time.sleep(2)
    names = ["headend-0", "gateway-0", *(f"node-{index}" for index in range(6))]
    cluster.kill_processes(*names)
    start_with_clock_offset(cluster, OFFSET_S, *names)
    cluster.wait_for_redundancy(1)
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    cluster.run_cli("groups", "drain", 0, "--wait", check=True)
    source_nodes, (absent_node, stale_node, dead_node) = cluster.list_group_nodes(0), cluster.list_group_nodes(1)
    disk, old_disk = cluster.directory / "data" / stale_node, cluster.directory / "old-disk"
    time.sleep(2)
    shutil.copytree(disk, old_disk)
    cluster.kill_processes(absent_node)
    cluster.run_cli("groups", "remove", 0, check=True)
    cluster.kill_processes(*source_nodes)  # They would be spares.
    restart_node(cluster, absent_node)
    cluster.kill_processes(stale_node)
    shutil.rmtree(disk)
    old_disk.rename(disk)
    restart_node(cluster, stale_node)
    check_setup(
        len(list_account(cluster, "customer", "positions")) == 1, "the position is listed before the last fault"
    )
    cluster.kill_processes(dead_node)
    time.sleep(2)
    positions_s = [stream["position_s"] for stream in list_account(cluster, "customer", "positions")]
    status, grant = cluster.call_api("POST", f"/v1/streams/{stream_id}/resume", {})
exit_with_result(
    status == 200 and 39 < grant["start_s"] <= 41 and len(positions_s) == 1,
    "one position and HTTP 200",
    f"positions_s={positions_s} and {format_response(status, grant)}",
)
