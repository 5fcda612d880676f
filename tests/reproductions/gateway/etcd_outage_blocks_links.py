"""While etcd is down, a gateway admits and resumes no playback, although the head-end admits viewers.

Expected: an existing link starts a playback, and resumes a paused stream that has its reservation.
--control: etcd keeps running.
"""
import time

from gateway_support import LinkPlayback
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_responses, send_request

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.7, 1))
    address, link_path = cluster.gateway_address, cluster.sign_link("film")
    resume_request = {"stream_id": LinkPlayback(address, link_path).report_position(10, "paused")}
    if not IS_CONTROL:
        cluster.kill_processes("etcd-0")
    time.sleep(2)
    responses = {
        "start": send_request(address, "GET", link_path + "master.m3u8", timeout_s=30),
        "resume": send_request(address, "POST", link_path + "playbacks", resume_request, timeout_s=30),
    }
    check_setup(cluster.call_api("POST", "/v1/streams", {"title": "film"})[0] == 200, "the head-end admits no viewer")
exit_with_responses(responses, "HTTP 200 for a start and a resume")
