"""`max_streams` must revoke an account's older stream, and `positions` must list its latest one, whatever the clocks.

The wall clock of headend-1 is 60 s ahead, and headend-0 follows it. A customer starts a film. headend-1 dies, and
headend-0 restarts. The customer then starts the film again, as after a page reload.
--control: the clocks agree.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from record_support import call_headend, call_required_headend, start_with_clock_offset
from streams_support import list_account, look_up_stream

from tests.support.subscription import use_grant


def admit_stream(cluster, **request):
    return use_grant(call_required_headend(cluster, 0, "POST", "/v1/streams", {"title": "film", **request}))


def wait_for_admission(cluster, index):
    wait_until(
        lambda: call_headend(cluster, index, "POST", "/v1/streams", {"title": "film"})[0] == 200, 30, "admission"
    )


with LocalCluster("--headends", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.1, 1))
    cluster.kill_processes("headend-1")
    start_with_clock_offset(cluster, 0 if IS_CONTROL else 60, "headend-1")
    wait_for_admission(cluster, 1)
    time.sleep(2)
    first_id = admit_stream(cluster, account="limited", max_streams=1)
    admit_stream(cluster, account="unlimited", start_s=50)
    cluster.kill_processes("headend-0", "headend-1")
    cluster.start_processes("headend-0")
    wait_for_admission(cluster, 0)
    second_id = admit_stream(cluster, account="limited", max_streams=1)
    admit_stream(cluster, account="unlimited", start_s=10)
    time.sleep(2)
    states = [look_up_stream(cluster, stream_id)["state"] for stream_id in (first_id, second_id)]
    positions_s = [stream["position_s"] for stream in list_account(cluster, "unlimited", "positions")]
exit_with_result(
    states == ["revoked", "playing"] and positions_s == [10],
    "older and newer stream ['revoked', 'playing'], listed position_s [10]",
    f"{states}, listed position_s {positions_s}",
)
