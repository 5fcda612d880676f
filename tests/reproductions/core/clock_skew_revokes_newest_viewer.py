"""`max_streams` must revoke an account's older stream, and `positions` must list its latest one, whatever the clocks.

The wall clock of headend-1 is 5 s behind. A customer starts a film through headend-0, and starts it again 1 s later
through headend-1, as after a page reload. With --control, the clocks agree.
"""
import os
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    format_response,
    run_command,
    send_request,
    wait_until,
)
from streams_support import list_account, look_up_stream

from tests.support.subscription import use_grant

OFFSET_S = 0 if IS_CONTROL else -5


def admit_stream(cluster, headend_index, **request):
    address = cluster.headend_addresses[headend_index]
    status, content = send_request(address, "POST", "/v1/streams", {"title": "film", **request}, cluster.token)
    check_setup(status == 200, f"admission of request={request}: {format_response(status, content)}")
    return use_grant(content)


with LocalCluster("--headends", 2, "--group-size", 3, "--spares", 0, "--gateways", 0) as cluster:
    library = cluster.directory / "wall_clock_offset.so"
    run_command(
        "g++", "-shared", "-fPIC", f"-DOFFSET_S={OFFSET_S}", "-o", library, "tests/support/wall_clock_offset.cc"
    )
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.3, 1))
    cluster.kill_processes("headend-1")
    os.environ["LD_PRELOAD"] = str(library)
    cluster.start_processes("headend-1")
    del os.environ["LD_PRELOAD"]
    for address in cluster.headend_addresses:
        wait_until(
            lambda: send_request(address, "POST", "/v1/streams", {"title": "film"}, cluster.token)[0] == 200,
            30,
            f"admission on address={address}",
        )
    time.sleep(3)
    first_id = admit_stream(cluster, 0, account="limited", max_streams=1)
    admit_stream(cluster, 0, account="unlimited", start_s=50)
    time.sleep(1)
    second_id = admit_stream(cluster, 1, account="limited", max_streams=1)
    admit_stream(cluster, 1, account="unlimited", start_s=10)
    time.sleep(2)
    states = [look_up_stream(cluster, stream_id)["state"] for stream_id in (first_id, second_id)]
    positions = [stream["position_s"] for stream in list_account(cluster, "unlimited", "positions")]
    exit_with_result(
        states == ["revoked", "playing"] and positions == [10],
        "older and newer stream ['revoked', 'playing'], listed position_s [10]",
        f"{states}, listed position_s {positions}",
    )
