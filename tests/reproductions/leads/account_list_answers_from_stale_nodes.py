"""Nodes that have not caught up answer account lists and link checks, so a revoked link plays and a seek is undone.

Trigger, in a group of three: node-0 is down while a customer seeks back from 50 s to 10 s, and a link is revoked. After
a power loss, node-2 stays dead and node-1 starts on an older copy of its disk. A lookup of the stream fails with
`unavailable`, as it should, and node-2 still has both records.
Expected: the list has 10 s or fails, and the link gets 403 or 503.
--control: node-1 keeps its current disk.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, send_request, wait_until
from storage_support import get_data_directory
from streams_support import LinkPlayback, call_required_api, sign_link

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.3, 1))
    playback = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer"))
    link, backup_directory = sign_link(cluster, title="film"), cluster.directory / "backup"
    playback.report_position(51, "paused")
    cluster.kill_processes("node-0")
    time.sleep(2)
    playback.report_position(51, "paused")
    shutil.copytree(get_data_directory(cluster, "node-1"), backup_directory)
    playback.report_position(11, "stopped")
    call_required_api(cluster, "DELETE", f"/v1/urls/{link['link_id']}")
    cluster.kill_processes("node-1", "node-2", "headend-0", "gateway-0")
    if not IS_CONTROL:
        shutil.rmtree(get_data_directory(cluster, "node-1"))
        backup_directory.rename(get_data_directory(cluster, "node-1"))
    cluster.start_processes("node-0", "node-1", "headend-0", "gateway-0")
    wait_until(lambda: any(group["is_admitting"] for group in cluster.get_status()["groups"]), 30, "admission")
    time.sleep(3)
    log_message("status of the lookup:", cluster.call_api("GET", f"/v1/streams/{playback.stream_id}")[0])
    streams = cluster.call_api("GET", "/v1/accounts/customer/positions")[1].get("streams", [])
    positions_s = [round(stream["position_s"]) for stream in streams]
    link_status = send_request(cluster.gateway_address, "POST", link["link_path"] + "playbacks", {}, timeout_s=20)[0]
exit_with_result(
    positions_s in ([], [8], [10]) and link_status != 200,
    "positions_s=[10] or an error, and a refused link",
    f"positions_s={positions_s} link_status={link_status}",
)
