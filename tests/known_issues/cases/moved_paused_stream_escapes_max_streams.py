"""A paused stream that a drain has moved no longer counts toward `max_streams`, until its player continues.

Promise: once a new viewer has used its grant, the oldest active streams beyond the limit are revoked.
Trigger: an account with max_streams=2 has two paused playbacks, whose gateway restarts. An operator drains their
group, which moves them. A third playback starts.
Expected: two active streams 20 s later. The control drains no group.
"""

import time

from tests.known_issues.support.history_support import (
    LinkPlayback,
    call_required_api,
    ingest_replicated_title,
    wait_for_stable_owners,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--groups", 2, "--group-size", 5, "--spares", 0) as cluster:
    ingest_replicated_title(cluster, "film", 20, 1)
    wait_for_stable_owners(cluster, 2)
    link = call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer", "max_streams": 2})

    def start_playback(state):
        playback = LinkPlayback(cluster, link)
        check_setup(playback.fetch_segment(0)[0] == 200, "first segment")
        playback.report_position(1, state)
        time.sleep(1)
        return playback

    playbacks = [start_playback("paused"), start_playback("paused")]
    group = playbacks[0].look_up_stream()["group"]
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_cli("groups", "drain", group, "--wait", check=True)
        check_setup(playbacks[1].look_up_stream()["group"] != group, "the streams have moved")
    playbacks.append(start_playback("playing"))
    time.sleep(20)
    states = [playback.look_up_stream()["state"] for playback in playbacks]
    exit_with_result(states.count("revoked") == 1, "1 revoked stream of 3", f"states {states} after 20 s")
