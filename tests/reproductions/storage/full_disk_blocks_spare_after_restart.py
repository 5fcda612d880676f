"""A node that restarts on a full disk stays `rebuilding` with all of its data, so one dead node stops the group.

Another program fills the disk of node-1. The titles' catalog records change, which adds no data to any node, and node-1
restarts. node-2 dies.
Expected: a full disk has not failed, so within 45 s (three times spare_delay_s) the spare has rebuilt the slot of
node-2 and a viewer is admitted.
--control: the other program leaves 1 MiB free, which is still less than the node's reserve.
"""
import shutil
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_result,
    format_response,
    log_message,
    wait_until,
)
from storage_support import get_node, get_redundancy, list_damaged_titles

TITLE_COUNT = 30

enter_private_namespaces()
with LocalCluster("--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 14, 0.3, 1)
    data_directory = cluster.move_data_to_tmpfs("node-1")
    for index in range(TITLE_COUNT):
        cluster.ingest_title(f"title-{index}", film)
    time.sleep(2)
    (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free - (IS_CONTROL << 20)))
    for index in range(TITLE_COUNT):
        cluster.run_cli("titles", "prepare", f"title-{index}", "--viewers", 1, "--no-wait", check=True)
    cluster.kill_processes("node-1")
    cluster.start_processes("node-1")
    time.sleep(10)
    node = get_node(cluster, "node-1")
    log_message(f"node-1: state={node['state']} rebuild={node['rebuild']}")

    cluster.kill_processes("node-2")
    wait_until(lambda: get_node(cluster, "node-8")["state"] == "active", 45)
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "title-0"})
    spare_state, redundancy = get_node(cluster, "node-8")["state"], get_redundancy(cluster)
    log_message(f"damaged_title_count={len(list_damaged_titles(cluster))} export={cluster.export_sha256('title-0')}")
exit_with_result(
    spare_state == "active" and status == 200,
    "spare_state=active and an admission with HTTP 200",
    f"spare_state={spare_state}, redundancy={redundancy}, {format_response(status, content)}",
)
