"""If the owner of a draining group dies while etcd is down, no other head-end resumes its streams.

Expected: a paused stream, which has a reservation, resumes within 15 s.
--control: the group is not draining.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, wait_until

with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0, "--headends", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    [group] = cluster.list_replica_groups("film")
    resume_path = f"/v1/streams/{Playback(cluster, 'film').report_position(11, 'paused')}/resume"
    if not IS_CONTROL:
        cluster.run_cli("groups", "drain", group, check=True)
    time.sleep(5)
    cluster.kill_processes("etcd-0", cluster.get_status()["groups"][group]["owner"])
    wait_until(lambda: cluster.call_api("POST", resume_path)[0] == 200, 15, interval_s=1)
    response = cluster.call_api("POST", resume_path)
exit_with_result(response[0] == 200, "HTTP 200 for the resume", format_response(*response))
