"""A playback that stops and continues while its stream moves plays on, but is `stopped` and escapes `max_streams`.

Promise: lists never omit an active stream, and `max_streams` revokes the oldest one.
Trigger: no fault. 48 players report `stopped` and then `playing` repeatedly, as at a replay, while an operator
drains their groups in turn. A player plays on once a lookup after its acknowledged `playing` says `stopped`. 35 s
later, its account, which has max_streams=1, starts another playback.
Expected: every lookup says `playing`, and the second playback gets the first revoked. The control drains no group.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.history_support import (
    LinkPlayback,
    call_required_api,
    ingest_replicated_title,
    wait_for_stable_owners,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message

with LocalCluster("--groups", 3, "--group-size", 5, "--spares", 0) as cluster:
    ingest_replicated_title(cluster, "film", 60, 2)
    wait_for_stable_owners(cluster, 3)
    links = [
        call_required_api(
            cluster, "POST", "/v1/urls", {"title": "film", "account": f"customer-{index}", "max_streams": 1}
        )
        for index in range(48)
    ]
    playbacks = [LinkPlayback(cluster, link) for link in links]
    stop_event, affected_indexes = threading.Event(), []

    def toggle_stop(index):
        playback = playbacks[index]
        while not stop_event.is_set():
            playback.send_report(5, "stopped", cluster.gateway_address)
            time.sleep(random.uniform(0, 0.1))
            if playback.send_report(0, "playing", cluster.gateway_address)[0] != 200:
                continue
            time.sleep(random.uniform(0.1, 0.5))
            if playback.look_up_stream()["state"] == "stopped":
                affected_indexes.append(index)
                return stop_event.set()

    with ThreadPoolExecutor(len(playbacks)) as executor:
        futures, deadline = [executor.submit(toggle_stop, index) for index in range(48)], time.monotonic() + (
            20 if IS_CONTROL else 150
        )
        while not stop_event.wait(0.5) and time.monotonic() < deadline:
            if not IS_CONTROL:
                group = playbacks[0].look_up_stream()["group"]
                cluster.run_cli("groups", "drain", group)
                stop_event.wait(3)
                cluster.run_cli("groups", "drain", group, "--cancel", check=True)
        stop_event.set()
    [future.result() for future in futures]
    index = (affected_indexes or [0])[0]
    log_message(f"{len(affected_indexes)} streams were listed as stopped")
    for second in range(35):
        playbacks[index].report_position(second, "playing")
        time.sleep(1)
    state = playbacks[index].look_up_stream()["state"]
    LinkPlayback(cluster, links[index]).report_position(0, "playing")
    time.sleep(3)
    status = playbacks[index].fetch_segment(19)[0]
    exit_with_result(
        (state, status) == ("playing", 403),
        "a playing stream, and HTTP 403 after the second start",
        f"a {state} stream, and HTTP {status}",
    )
