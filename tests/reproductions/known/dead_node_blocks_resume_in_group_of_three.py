"""After a power loss that leaves one node of three dead and no spare, a stopped stream cannot resume.

Expected: a resume succeeds at the stored position, because only one node has failed.
--control: all three nodes return.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, wait_until

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    names = ["etcd-0", "headend-0", "gateway-0", *cluster.list_group_nodes(0)]
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    resume_path = f"/v1/streams/{Playback(cluster, 'film').report_position(31, 'stopped')}/resume"
    time.sleep(2)
    cluster.kill_processes(*names)
    cluster.start_processes(*(names if IS_CONTROL else names[:-1]))
    wait_until(lambda: cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, 40, "admission")
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 5, interval_s=1)
    status, content = cluster.call_api("POST", resume_path)
exit_with_result(
    status == 200 and 28 <= content["start_s"] <= 31, "HTTP 200 at 28 to 31 s", format_response(status, content)
)
