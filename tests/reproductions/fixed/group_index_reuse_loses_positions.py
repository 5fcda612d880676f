"""A position and a revocation are lost after: remove the highest group, wipe etcd, add a group.

Expected: the stream resumes at its last position, and a resume of the revoked stream gets 403.
--control: etcd is not wiped.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, log_message, wait_until

with LocalCluster("--groups", 2, "--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 60, 0.2, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    title = next(title for title in "ab" if cluster.list_replica_groups(title) == [1])
    stream_id, revoked_id = [Playback(cluster, title).report_position(50, "stopped") for _ in range(2)]
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    cluster.run_cli("groups", "remove", 1, check=True)
    time.sleep(2)
    Playback(cluster, title, stream_id=stream_id).report_position(10, "stopped")
    cluster.run_cli("streams", "revoke", revoked_id, check=True)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.wipe_etcd()
    time.sleep(3)
    cluster.wait_for_catalog()
    cluster.run_cli("groups", "add", check=True)
    cluster.wait_for_redundancy(2)
    log_message("group indexes:", [group["group"] for group in cluster.get_status()["groups"]])
    wait_until(lambda: cluster.call_api("GET", f"/v1/streams/{stream_id}")[0] != 503, 120, "answer to a lookup")
    time.sleep(2)
    start_s = cluster.call_api("POST", f"/v1/streams/{stream_id}/resume")[1].get("start_s")
    revoked_status = cluster.call_api("POST", f"/v1/streams/{revoked_id}/resume")[0]
exit_with_result(
    start_s is not None and 8 <= start_s <= 10.1 and revoked_status == 403,
    "start_s from 8 to 10 and revoked_status=403",
    f"start_s={start_s} revoked_status={revoked_status}",
)
