"""On an existing directory, `cluster up --detach` returns while a head-end still lists a group as unavailable or
rebuilding.

Commit e9ef29b asks every head-end only if the command forms a group. The cluster restarts up to 20 times.
Expected: when the command returns, each head-end lists every group as `full`.
--control: the head-ends are asked 2 s later.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request

with LocalCluster("--groups", 5, "--group-size", 3, "--headends", 3, "--gateways", 0) as cluster:
    for restart_count in range(1, 11 if IS_CONTROL else 21):
        cluster.stop_cluster()
        cluster.start_cluster()
        time.sleep(2 if IS_CONTROL else 0)
        statuses = [
            send_request(address, "GET", "/v1/status", None, cluster.token)[1] for address in cluster.headend_addresses
        ]
        unready_groups = [
            (status["headend"], group["group"], group["redundancy"])
            for status in statuses
            for group in status["groups"]
            if group["redundancy"] != "full"
        ]
        if unready_groups:
            break
exit_with_result(not unready_groups, "only full groups", f"{unready_groups} after restart {restart_count}")
