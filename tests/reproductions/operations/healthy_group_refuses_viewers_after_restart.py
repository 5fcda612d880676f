"""A group with eight healthy nodes admits no viewer after a restart, for as long as another group cannot be read.

Trigger: after a power loss, etcd starts empty, and two nodes of group 1 do not start. Every node of group 0 then stays
in the state "rebuilding", with nothing to rebuild.
Expected: the titles of group 0 play, as the table in docs/catalog.md, "After a loss of etcd", promises.
--control: the nodes of group 0 keep running; the other faults are the same.
"""
import shutil
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, wait_until

ADMISSION_TIMEOUT_S = 60

with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 30, 0.3, 1)
    for title in "ab":
        cluster.ingest_title(title, film)
    [title] = [title for title in "ab" if cluster.list_replica_groups(title) == [0]]
    time.sleep(3)
    node_names = ([] if IS_CONTROL else cluster.list_group_nodes(0)) + cluster.list_group_nodes(1)
    cluster.kill_processes("etcd-0", "headend-0", *node_names)
    shutil.rmtree(cluster.directory / "data/etcd-0")
    cluster.start_processes("etcd-0", "headend-0", *node_names[:-2])

    def admit_viewer():
        return cluster.call_api("POST", "/v1/streams", {"title": title})

    wait_until(lambda: admit_viewer()[0] == 200, ADMISSION_TIMEOUT_S, interval_s=1)
    status, content = admit_viewer()
    states = [node["state"] for node in cluster.get_status()["nodes"] if node["group"] == 0]
exit_with_result(
    status == 200,
    f"an admission to a title of group 0 within {ADMISSION_TIMEOUT_S} s",
    f"{format_response(status, content)}, with node states {states}",
)
