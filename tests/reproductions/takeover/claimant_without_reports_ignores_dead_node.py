"""A claimant whose former owner runs again does not see that nodes of its group are dead.

etcd is down, and the owner crashes and is restarted. After the claim, two nodes of the group of eight die.
Expected: no admission; docs/admission.md says that a group with two faulty slots answers `unavailable`.
--control: the owner is not restarted, so the claimant polls the nodes.
"""
import time

from known_support import list_owners
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, wait_until
from record_support import call_headend

with LocalCluster("--spares", 0, "--headends", 2, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    time.sleep(4)
    nodes, [owner] = cluster.list_group_nodes(0), list_owners(cluster)

    def admit_stream():
        return call_headend(cluster, 1 - int(owner[-1]), "POST", "/v1/streams", {"title": "film"})

    cluster.kill_processes("etcd-0", owner)
    if not IS_CONTROL:
        cluster.start_processes(owner)
    wait_until(lambda: admit_stream()[0] == 200, 20, "admission by the claimant", 0.5)
    cluster.kill_processes(*nodes[:2])
    time.sleep(5)
    status, content = admit_stream()
exit_with_result(
    status == 503,
    "HTTP 503",
    f"{format_response(status, content)}, unavailable_slots={content.get('unavailable_slots')}",
)
