"""A head-end that starts while etcd is down has no catalog, so it resumes no one although all nodes run.

Expected: a paused stream resumes within 12 s.
--control: etcd keeps running.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, wait_until

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    resume_path = f"/v1/streams/{Playback(cluster, 'film').report_position(11, 'paused')}/resume"
    time.sleep(1)
    cluster.kill_processes(*([] if IS_CONTROL else ["etcd-0"]), "headend-0")
    cluster.start_processes("headend-0")
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 12, interval_s=1)
    response = cluster.call_api("POST", resume_path)
exit_with_result(response[0] == 200, "HTTP 200 for the resume", format_response(*response))
