"""A group with two or more faulty slots admits nobody, and answers `unavailable` (docs/admission.md).

Four nodes of eight die, as when one of two hosts fails. The control kills three.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    cluster.kill_processes(*cluster.list_group_nodes(0)[: 3 if IS_CONTROL else 4])
    time.sleep(6)
    group = cluster.get_status()["groups"][0]
    check_setup(group["redundancy"] == "unavailable", f"redundancy={group['redundancy']}")
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "has_prefix_xor": True})
    exit_with_result(
        status == 503 and content["error"]["code"] == "unavailable",
        "HTTP 503 with code unavailable",
        format_response(status, content),
    )
