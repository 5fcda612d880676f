"""Restoring a lost title from its original file discards the positions that a healthy group still stores.

A customer stops at 40 s. A drain moves the title to the other group, and the first group stays in the cluster with the
position. The other group is lost and abandoned, and the operator ingests the same file again. No one deletes the title.
Expected: the account's list has the position, and the stream resumes at 38 to 40 s.
--control: the title is replaced by the same file instead, and no group is lost.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.wait_for_redundancy(2)
    film = cluster.generate_film("film.ts", 60, 0.2, 1)
    cluster.ingest_title("film", film)
    [first_group] = cluster.list_replica_groups("film")
    played = cluster.spawn_cli("play", "film", "--account", "customer", "--from", 39, "-o", "/dev/null")
    time.sleep(2)
    played.terminate()
    played.wait()
    [stream] = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
    cluster.run_cli("groups", "drain", first_group, "--wait", check=True)
    cluster.run_cli("groups", "drain", first_group, "--cancel", check=True)
    check_setup(cluster.list_replica_groups("film") == [1 - first_group], "the title has not moved")
    if not IS_CONTROL:
        cluster.kill_processes(*cluster.list_group_nodes(1 - first_group))
        arguments = ("groups", "abandon", 1 - first_group, "--accept-data-loss")
        wait_until(lambda: cluster.run_cli(*arguments).returncode == 0, 30, "abandonment", 1)
        cluster.wait_for_catalog()
    cluster.ingest_title("film", film, *(["--replace"] if IS_CONTROL else []))
    status, listing = cluster.call_api("GET", "/v1/accounts/customer/positions")
    check_setup(status == 200, f"listing: {listing}")
    status, grant = cluster.call_api("POST", f"/v1/streams/{stream['stream_id']}/resume", {})
positions_s = [entry["position_s"] for entry in listing["streams"]]
exit_with_result(
    positions_s == [stream["position_s"]] and status == 200,
    f"positions_s={[stream['position_s']]} and HTTP 200",
    f"positions_s={positions_s} and HTTP {status} {grant.get('error', '')}",
)
