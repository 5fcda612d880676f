"""A dead worker or an outage causes a retry, up to max_attempts (3).

Trigger: in one job, the FFmpeg process of the encode gets SIGKILL, as from the OOM killer. During another, the keys
are rotated by docs/security.md; the worker has the new key, but its running ingest keeps the old token. With
--control, the ingest process is killed instead of FFmpeg, and the rotation precedes the job.
Expected: both jobs succeed, in a second attempt if necessary.
"""

import os
import signal
import threading
import time

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, wait_until
from tests.known_issues.support.publishing_support import PublishingCluster, SourceServer, list_child_ids


def rotate_keys(cluster):
    for arguments in (["add"], ["activate", 2], ["remove", 1]):
        cluster.run_cli("keys", *arguments, check=True)
        time.sleep(3)
    cluster.token = cluster.run_cli("token", "admin", check=True).stdout.strip()


server = SourceServer()
with PublishingCluster(server) as cluster:
    url = server.add_file("/film.mp4", cluster.encode_noise("film.mp4", 10, size="640x360", options="-b:v 2M"))
    encode_id = cluster.create_job("encoded", url, encode=True)
    [ingest_id] = wait_until(lambda: list_child_ids(cluster.get_process_id("worker-0")), 20, "ingest process")
    [ffmpeg_id] = wait_until(lambda: list_child_ids(ingest_id), 20, "FFmpeg process")
    os.kill(ingest_id if IS_CONTROL else ffmpeg_id, signal.SIGKILL)
    jobs = [cluster.wait_for_job(encode_id)]

    if IS_CONTROL:
        rotate_keys(cluster)
    may_answer = threading.Event()
    server.requests.clear()
    server.choose_status = lambda *_: 206 if may_answer.wait(50) else 503
    rotation_id = cluster.create_job("rotated", url)
    wait_until(lambda: server.requests, 20, "request for the source")
    if not IS_CONTROL:
        rotate_keys(cluster)
    may_answer.set()
    jobs.append(cluster.wait_for_job(rotation_id))
    exit_with_result(
        all(job["state"] == "succeeded" for job in jobs),
        "two jobs that succeed",
        [(job["state"], f"attempt_count={job['attempt_count']}", job["error"].split(": ", 1)[-1]) for job in jobs],
    )
