"""A stream whose reservation ends just before its group's nodes crash stays `playing`, and gets a real viewer revoked.

Promise: a reservation ends 30 s after the last connection, and `max_streams` revokes only for streams that are
active.
Trigger: an account with max_streams=2 has a paused viewer and a later playback whose player has vanished. Just
after the latter's reservation has ended, the group's nodes are killed and restarted, as in a rack's power loss. The
head-end keeps running. This is a race, so it is tried up to four times. 45 s later the account starts another
playback.
Expected: the vanished stream is `stopped`, and the paused viewer is not revoked. The control kills the nodes 3 s
later.
With --revoke-streams, the title's streams are revoked in place of the last start, and the vanished player then
returns. Expected: its segment requests get 403.
"""

import sys
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result, log_message, wait_until

with AccountCluster("--groups", 1, "--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.1, 1))
    nodes = cluster.list_group_nodes(0)
    for attempt in range(1 if IS_CONTROL else 4):
        link = cluster.sign_url("film", account=f"family-{attempt}", max_streams=2)
        paused = cluster.start_playback(link)
        paused.store_report("paused", 10)
        vanished = cluster.start_playback(link)
        wait_until(
            lambda: cluster.get_stream(vanished.stream_id)["state"] == "stopped", 60, "end of the reservation", 0.005
        )
        time.sleep(3 if IS_CONTROL else 0)
        cluster.kill_processes(*nodes)
        cluster.start_processes(*nodes)
        time.sleep(3)
        if cluster.get_stream(vanished.stream_id)["state"] != "stopped":
            break
    time.sleep(45)
    vanished_state = cluster.get_stream(vanished.stream_id)["state"]
    log_message(f"attempt={attempt}, vanished stream: {vanished_state}")
    if "--revoke-streams" in sys.argv:
        cluster.run_cli("titles", "revoke-streams", "film", check=True)
        statuses = []
        for number in range(20):
            statuses.append(vanished.fetch_file(f"0/0/{number}.m4s")[0])
            time.sleep(2)
        exit_with_result(set(statuses) == {403}, "HTTP 403 for 20 segments in 40 s", statuses)
    cluster.start_playback(link).store_report("playing", 0)
    time.sleep(2)
    paused_state = cluster.get_stream(paused.stream_id)["state"]
    exit_with_result(
        (vanished_state, paused_state) == ("stopped", "paused"),
        "the vanished stream stopped and the other viewer paused",
        f"the vanished stream {vanished_state} and the other viewer {paused_state}",
    )
