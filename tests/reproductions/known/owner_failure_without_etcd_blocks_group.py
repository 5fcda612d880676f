"""If a group's owner dies while etcd is down, the other head-end admits and resumes no one, although all nodes run.

Expected: a paused stream, which has a reservation, resumes within 40 s.
--control: etcd keeps running.
"""
import time

from known_support import list_owners
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, log_message, wait_until

with LocalCluster("--group-size", 3, "--spares", 0, "--headends", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    resume_path = f"/v1/streams/{Playback(cluster, 'film').report_position(11, 'paused')}/resume"
    time.sleep(2)
    cluster.kill_processes(*([] if IS_CONTROL else ["etcd-0"]), *list_owners(cluster))
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 40, interval_s=1)
    log_message("admission:", format_response(*cluster.call_api("POST", "/v1/streams", {"title": "film"})))
    response = cluster.call_api("POST", resume_path)
exit_with_result(response[0] == 200, "HTTP 200 for the resume", format_response(*response))
