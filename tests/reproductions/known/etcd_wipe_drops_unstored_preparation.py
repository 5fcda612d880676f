"""A preparation that is acknowledged while its title's group is down does not survive a loss of etcd.

Expected: the request fails, or the title is still prepared when the group has returned.
--control: etcd keeps its data.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 10, 0.2, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    [title] = [title for title in "ab" if cluster.list_replica_groups(title) == [1]]
    node_names = cluster.list_group_nodes(1)
    cluster.kill_processes(*node_names)
    time.sleep(3)
    status, _ = cluster.call_api("PUT", f"/v1/titles/{title}/preparation", {"viewers": 1})
    if not IS_CONTROL:
        cluster.wipe_etcd()
        time.sleep(2)
    cluster.start_processes(*node_names)
    cluster.wait_for_redundancy(2)
    cluster.wait_for_catalog()
    _, page = cluster.call_api("GET", "/v1/titles?prepared=true")
names = [entry["name"] for entry in page["titles"]]
exit_with_result(status != 200 or names == [title], f"a refusal or {[title]}", f"HTTP {status} and {names}")
