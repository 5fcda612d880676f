"""Two healthy head-ends must restore a wiped etcd, also if the third cannot reach it.

Trigger: etcd is replaced by an empty one, which the group's owner cannot reach. All nodes are healthy.
Expected: the other head-ends restore the group and the catalog, and list the title.
--control: the owner is killed instead.
"""
import shutil

from deployment_support import ClusterWithSeparateEtcdPorts
from local_cluster import (
    IS_CONTROL,
    enter_private_namespaces,
    exit_with_result,
    format_response,
    log_message,
    wait_until,
)

TIMEOUT_S = 60

enter_private_namespaces()
with ClusterWithSeparateEtcdPorts() as cluster:
    cluster.run_cli("ingest", cluster.generate_film("film.mp4", 6, 0.2), check=True)
    owner = cluster.get_status()["groups"][0]["owner"]
    healthy = next(headend for headend in cluster.headends if headend != owner)
    cluster.kill_processes(*cluster.members)
    for member in cluster.members:
        shutil.rmtree(cluster.directory / "data" / member)
    if IS_CONTROL:
        cluster.kill_processes(owner)
    else:
        cluster.drop_etcd_packets(owner)
    cluster.start_processes(*cluster.members)
    log_message("started an empty etcd")
    wait_until(lambda: cluster.get_status(healthy)["is_metadata_available"], 30, f"connection of {healthy} to etcd")
    wait_until(lambda: cluster.send_request(healthy, "GET", "/v1/titles")[0] == 200, TIMEOUT_S, interval_s=1)
    listing, status = cluster.send_request(healthy, "GET", "/v1/titles"), cluster.get_status(healthy)
    log_message(f"{healthy}: is_metadata_available={status['is_metadata_available']} node_count={len(status['nodes'])}")
    log_message("admission:", format_response(*cluster.send_request(healthy, "POST", "/v1/streams", {"title": "film"})))
exit_with_result(
    listing[0] == 200 and len(listing[1]["titles"]) == 1,
    f"the title listed within {TIMEOUT_S} s",
    format_response(*listing),
)
