"""After an interrupted `groups remove` and a cancelled drain, the group refuses its streams' calls for 30 s.

Promise: `groups drain --cancel` stops a removal's drain, and a resume of a stream with a reservation is never
refused. No node or head-end is faulty.
Trigger: a stream has moved out of a drained group and plays. The operator interrupts `groups remove` while it
copies the positions, and cancels the drain.
Expected: the stream can be resumed within 5 s of the cancellation. The control does not run `groups remove`.
"""

import time

from tests.known_issues.support.history_support import (
    LinkPlayback,
    call_required_api,
    ingest_replicated_title,
    wait_for_stable_owners,
)
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
    wait_until,
)
from tests.support.http_requests import format_response

with LocalCluster("--groups", 3, "--group-size", 5, "--spares", 0) as cluster:
    ingest_replicated_title(cluster, "film", 60, 1)
    wait_for_stable_owners(cluster, 3)
    playback = LinkPlayback(
        cluster, call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"})
    )
    playback.report_position(21, "paused")
    group, path = playback.look_up_stream()["group"], f"/v1/streams/{playback.stream_id}"
    cluster.run_cli("groups", "drain", group, "--wait", check=True)
    check_setup(playback.look_up_stream()["group"] != group, "the stream has moved")
    if not IS_CONTROL:
        # These are the requests of `groups remove`, up to the one that begins the final copy.
        def send_removal():
            check_setup(cluster.call_api("DELETE", f"/v1/groups/{group}")[0] != 200, "the removal is incomplete")
            return cluster.call_api("GET", path)[0] == 503

        wait_until(send_removal, 30, "final copy of the positions", 0.3)
    cluster.run_cli("groups", "drain", group, "--cancel", check=True)
    start_time = time.monotonic()
    log_message("resume:", format_response(*cluster.call_api("POST", path + "/resume", {})))
    wait_until(lambda: cluster.call_api("POST", path + "/resume", {})[0] == 200, 60, None, 0.5)
    delay_s = time.monotonic() - start_time
    exit_with_result(delay_s < 5, "a resume within 5 s of the cancellation", f"one after {delay_s:.0f} s")
