"""`max_streams` revokes the newer stream if its start was retried during a restart of the head-ends, and a clock was
ahead.

As record/start_clock_regresses_after_restart.py, but the backend's first attempt for the second stream comes 2 s before
headend-0 is back. It repeats the request with `admission_id` and `age_ms`, as docs/accounts.md advises.
The clock restarts at the last stored start_epoch, and AdmitStream subtracts age_ms from that.
Expected: the older stream is revoked, and the newer one plays.
--control: the clocks agree.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from record_support import call_headend, call_required_headend, start_with_clock_offset
from streams_support import look_up_stream

from tests.support.subscription import use_grant

REQUEST = {"title": "film", "account": "alice", "max_streams": 1}

with LocalCluster("--headends", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.1, 1))
    cluster.kill_processes("headend-1")
    start_with_clock_offset(cluster, 0 if IS_CONTROL else 60, "headend-1")
    wait_until(lambda: call_headend(cluster, 1, "POST", "/v1/streams", {"title": "film"})[0] == 200, 30, "admission")
    time.sleep(2)
    older_id = use_grant(call_required_headend(cluster, 0, "POST", "/v1/streams", REQUEST))
    time.sleep(5)
    cluster.kill_processes("headend-0", "headend-1")
    first_attempt_time = time.monotonic()

    def attempt_admission():
        age_ms = int(1000 * (time.monotonic() - first_attempt_time))
        request = {**REQUEST, "admission_id": "00000000000004d2", "age_ms": age_ms}
        status, grant = call_headend(cluster, 0, "POST", "/v1/streams", request)
        return status == 200 and use_grant(grant)

    attempt_admission()
    time.sleep(2)
    cluster.start_processes("headend-0")
    newer_id = wait_until(attempt_admission, 20, "admission after the restart", 0.5)
    time.sleep(3)
    states = [look_up_stream(cluster, stream_id)["state"] for stream_id in (older_id, newer_id)]
exit_with_result(states == ["revoked", "playing"], "older and newer stream ['revoked', 'playing']", states)
