"""A head-end that cannot reach etcd limits a position to the length of a version that has been replaced.

headend-1 loses its path to etcd. The operator replaces a title of 20 s with one of 120 s, and a customer stops the new
version at 100 s.
Expected: on headend-1, the account's `positions` and the stream's lookup give the stored position, or fail.
--control: headend-1 keeps its path to etcd.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result
from record_support import call_headend, call_required_headend, relay_etcd_connection
from streams_support import LinkPlayback, sign_link

with LocalCluster("--headends", 2, "--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("short.mp4", 20, 0.2, 1))
    relay = relay_etcd_connection(cluster)
    if not IS_CONTROL:
        relay.close_connections()
    cluster.ingest_title("film", cluster.generate_film("long.mp4", 120, 0.2, 2), "--replace")
    playback = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(100, "stopped")
    time.sleep(1)
    stream_path = f"/v1/streams/{playback.stream_id}"
    stored_s = call_required_headend(cluster, 0, "GET", stream_path)["position_s"]
    check_setup(98 <= stored_s <= 100, f"position_s={stored_s} on headend-0")
    positions_s = {}
    status, content = call_headend(cluster, 1, "GET", "/v1/accounts/customer/positions")
    if status == 200:
        positions_s["positions"] = content["streams"][0]["position_s"] if content["streams"] else None
    status, content = call_headend(cluster, 1, "GET", stream_path)
    if status == 200:
        positions_s["lookup"] = content["position_s"]
exit_with_result(
    set(positions_s.values()) <= {stored_s},
    f"position_s={stored_s} or errors from headend-1",
    f"HTTP 200 with {positions_s}",
)
