"""One idempotency_key yields two streams because a drain has copied the title to another group.

Expected: both requests return the same stream_id.
--control: the group is not drained.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

REQUEST = {"title": "film", "idempotency_key": "key"}
with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 10, 0.2, 1))
    [group] = cluster.list_replica_groups("film")
    first_id = cluster.call_api("POST", "/v1/streams", REQUEST)[1]["stream_id"]
    if not IS_CONTROL:
        cluster.run_cli("groups", "drain", group, check=True)
        wait_until(lambda: 1 - group in cluster.list_replica_groups("film"), 20, "published copy")
    second_id = cluster.call_api("POST", "/v1/streams", REQUEST)[1]["stream_id"]
exit_with_result(first_id == second_id, f"stream_id={first_id} again", f"stream_id={second_id}")
