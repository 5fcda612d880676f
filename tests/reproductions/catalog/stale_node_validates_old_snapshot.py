"""One stale node makes a head-end answer from a restored snapshot of etcd as if it were current.

A node dies in a cluster without spares, and a snapshot is taken. Then "new" is ingested and "old" is deleted. After a
power loss, the snapshot is restored, and etcd, the head-end and the formerly dead node start before the other nodes.
Expected: until the other nodes are back, each request fails with `unavailable` or reflects both changes.
--control: a node that ran until the power loss starts first instead.
"""
import time

from catalog_support import restore_snapshot_data
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until

NODES = [f"node-{index}" for index in range(16)]
STALE_NODE = "node-3"


def list_wrong_answers(cluster):
    answers = []
    status, content = cluster.call_api("GET", "/v1/titles")
    if status == 200 and (names := [title["name"] for title in content["titles"]]) != ["new"]:
        answers.append(f"listing: {names}")
    for method, path, body, wrong_status in (
        ("GET", "/v1/titles/new", None, 404),
        ("POST", "/v1/streams", {"title": "new"}, 404),
        ("GET", "/v1/titles/old", None, 200),
    ):
        if cluster.call_api(method, path, body)[0] == wrong_status:
            answers.append(f"{method} {path}: {wrong_status}")
    return answers


with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0) as cluster:
    film = cluster.generate_film("film.ts", 20, 0.3, 1)
    cluster.ingest_title("old", film)
    cluster.kill_processes(STALE_NODE)
    time.sleep(3)
    cluster.save_etcd_snapshot()
    cluster.ingest_title("new", film)
    cluster.run_cli("delete", "old", check=True)
    time.sleep(3)
    cluster.kill_processes("etcd-0", "headend-0", *NODES)
    restore_snapshot_data(cluster)
    first_node = "node-4" if IS_CONTROL else STALE_NODE
    cluster.start_processes("etcd-0", "headend-0", first_node)
    wait_until(lambda: list_wrong_answers(cluster), 15, interval_s=1)
    time.sleep(5)
    wrong_answers = list_wrong_answers(cluster)
    cluster.start_processes(*(name for name in NODES if name != first_node))
    cluster.run_cli("catalog", "restore", check=True)
    log_message("titles with all nodes running:", cluster.list_titles())
exit_with_result(not wrong_answers, "wrong_answers=[]", f"wrong_answers={wrong_answers}")
