"""If the clocks of all servers are 40 days ahead for a while, their positions expire for good.

Expected: after the clocks are corrected, a stopped stream resumes at its position.
--control: the clocks stay right.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, wait_until
from record_support import start_with_clock_offset

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    node_names = cluster.list_group_nodes(0)
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{Playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes("headend-0", *node_names)
    start_with_clock_offset(cluster, 0 if IS_CONTROL else 40 * 86400, "headend-0", *node_names)
    time.sleep(70)
    other_id = cluster.call_api("POST", "/v1/streams", {"title": "film"})[1]["stream_id"]
    for _ in range(2000):  # Fills the log, so that a checkpoint drops the expired record.
        cluster.call_api("POST", f"/v1/streams/{other_id}/resume")
    cluster.kill_processes("headend-0", *node_names)
    cluster.start_processes("headend-0", *node_names)
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] in (200, 404), 30, "an answer", 1)
    status, content = cluster.call_api("POST", resume_path)
exit_with_result(
    status == 200 and 28 <= content["start_s"] <= 31, "HTTP 200 at 28 to 31 s", format_response(status, content)
)
