"""A title is lost when, during a drain, the target group's owner is killed and etcd is wiped 1 s later.

No node or disk fails. The kill follows the first published copy that a lookup on that head-end shows. It races with
the head-end, and about half of the attempts lose a title, so the script repeats them for RETRY_DURATION_S.
Expected: every title is exported exactly.
--control: the owner is not killed.
"""
import os
import signal
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    compute_sha256,
    exit_with_result,
    log_message,
    send_request,
    wait_until,
)

RETRY_DURATION_S = 1 if IS_CONTROL else 180


def find_lost_titles(cluster):
    film = cluster.generate_film("film.ts", 20, 2, 1)
    titles = [f"title-{index}" for index in range(4)]
    for title in titles:
        cluster.ingest_title(title, film)

    def list_owners():
        return [group["owner"] for group in cluster.get_status()["groups"]]

    wait_until(lambda: len(set(list_owners())) == 2, 20, "distinct owners")
    target_owner = list_owners()[0]
    owner_address = cluster.read_config(target_owner)["http_listen"]
    owner_process_id = cluster.get_process_id(target_owner)
    moved_title = next(title for title in titles if cluster.list_replica_groups(title) == [1])

    def is_copy_published():
        location = send_request(owner_address, "GET", f"/v1/titles/{moved_title}", token=cluster.token)[1]
        return any(replica["replica"]["group"] == 0 for replica in location.get("replicas", []))

    cluster.run_cli("groups", "drain", 1, check=True)
    wait_until(is_copy_published, 30, "published copy", 0.002)
    if not IS_CONTROL:
        os.kill(owner_process_id, signal.SIGKILL)
    time.sleep(1)
    cluster.wipe_etcd()
    if not IS_CONTROL:
        cluster.start_processes(target_owner)
    time.sleep(4)
    cluster.wait_for_redundancy(2)
    cluster.wait_for_catalog()
    log_message("catalog restore:", cluster.run_cli("catalog", "restore").stdout.strip())
    exports = {title: cluster.export_sha256(title) for title in titles}
    return {title: result for title, result in exports.items() if result != compute_sha256(film)}


deadline = time.monotonic() + RETRY_DURATION_S
while time.monotonic() < deadline:
    with LocalCluster("--groups", 2, "--spares", 0, "--gateways", 0, "--headends", 2, "--link-mbit", 50) as cluster:
        if lost_titles := find_lost_titles(cluster):
            break
exit_with_result(not lost_titles, "lost_titles={}", f"lost_titles={lost_titles}")
