"""Titles or positions are unusable after the restore of an etcd snapshot from before a group's removal.

Expected: the stream's position is readable, the moved title is exported exactly, and the deleted title stays deleted.
--control: the snapshot is taken after the removal.
"""
import signal
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    Player,
    compute_sha256,
    exit_with_result,
    format_response,
    log_message,
    wait_until,
)

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 30, 0.3, 1)
    for title in "abcd":
        cluster.ingest_title(title, film)
    moved_title, deleted_title = [title for title in "abcd" if cluster.list_replica_groups(title) == [1]]
    player = Player(cluster, moved_title, "--from", 10)
    stream_path = f"/v1/streams/{player.wait_for_event('admitted')['stream_id']}"
    time.sleep(3)
    player.process.send_signal(signal.SIGINT)
    player.process.wait(20)
    cluster.save_etcd_snapshot()
    cluster.run_cli("delete", deleted_title, check=True)
    cluster.run_cli("groups", "drain", 1, "--wait", check=True)
    cluster.run_cli("groups", "remove", 1, check=True)
    wait_until(lambda: cluster.call_api("GET", stream_path)[0] == 200, 10, "lookup after the removal")
    time.sleep(2)
    if IS_CONTROL:
        cluster.save_etcd_snapshot()
    result = cluster.restore_etcd_snapshot()
    log_message("catalog restore:", result.returncode, result.stdout.strip(), result.stderr.strip())
    has_position = bool(wait_until(lambda: cluster.call_api("GET", stream_path)[0] == 200, 40, interval_s=1))
    log_message("lookup:", format_response(*cluster.call_api("GET", stream_path)))
    log_message("groups:", [(group["group"], group["redundancy"]) for group in cluster.get_status()["groups"]])
    is_exact = cluster.export_sha256(moved_title) == compute_sha256(film)
    is_deleted = cluster.list_replica_groups(deleted_title) is None
exit_with_result(
    has_position and is_exact and is_deleted,
    "has_position=True is_exact=True is_deleted=True",
    f"has_position={has_position} is_exact={is_exact} is_deleted={is_deleted}",
)
