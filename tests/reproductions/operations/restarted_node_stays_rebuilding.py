"""While group 0 is down, a restarted node of group 1 never becomes active, and two such restarts stop that group.

Trigger: group 0 is switched off, and a new title is saved in group 1, which docs/catalog.md allows. Two nodes of
group 1 then restart with intact disks, 15 s apart. etcd has no fault.
Expected: both nodes become active, and the earlier title of group 1 admits viewers.
--control: no title is saved while group 0 is down.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response

RESTART_INTERVAL_S = 15

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 30, 0.3, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    [title] = [title for title in "ab" if cluster.list_replica_groups(title) == [1]]
    cluster.kill_processes(*cluster.list_group_nodes(0))
    time.sleep(4)
    if not IS_CONTROL:
        cluster.ingest_title("new", film)
    for name in cluster.list_group_nodes(1)[:2]:
        cluster.kill_processes(name)
        cluster.start_processes(name)
        time.sleep(RESTART_INTERVAL_S)
    states = [node["state"] for node in cluster.get_status()["nodes"] if node["group"] == 1]
    status, content = cluster.call_api("POST", "/v1/streams", {"title": title})
exit_with_result(
    status == 200 and set(states) == {"active"},
    "an admission and 8 active nodes in group 1",
    f"{format_response(status, content)}, with node states {states}",
)
