"""After the head-ends restart with an earlier clock, `max_streams` revokes the new viewer and keeps the old stream.

Promise: the oldest streams are revoked, never the new viewer; `positions` has the latest stream.
Trigger: two head-ends whose clocks were 10 min ahead restart with correct clocks. 40 accounts with max_streams=1
and a paused stream each start a new playback during the restart.
Expected: no new playback is revoked. In the control, the clocks are always correct.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.accounts_support import AccountCluster, ReportingPlayback, WallClock
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result

HEADENDS = ("headend-0", "headend-1")
with AccountCluster("--groups", 1, "--group-size", 5, "--spares", 0, "--headends", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.1, 1))
    clock = WallClock(cluster, "headends", 0 if IS_CONTROL else 600)
    clock.restart_processes(*HEADENDS)
    time.sleep(6)
    links = [cluster.sign_url("film", account=f"customer-{index}", max_streams=1) for index in range(40)]
    old_playbacks = [cluster.start_playback(link) for link in links]
    for playback in old_playbacks:
        playback.store_report("paused", 10)
    time.sleep(2)
    cluster.kill_processes(*HEADENDS)
    clock.set_offset(0)

    def start_playback(index):
        time.sleep(index * 0.02)
        return ReportingPlayback(cluster, links[index])

    with ThreadPoolExecutor(len(links)) as executor:
        futures = [executor.submit(start_playback, index) for index in range(len(links))]
        clock.restart_processes(*HEADENDS)
    time.sleep(8)
    pairs = [(old, future.result()) for old, future in zip(old_playbacks, futures) if future.result().status == 200]
    check_setup(pairs, "no start succeeded")
    states = collections.Counter(
        tuple(cluster.get_stream(playback.stream_id)["state"] for playback in pair) for pair in pairs
    )
    exit_with_result(
        all(new_state != "revoked" for _, new_state in states), "(old, new) states of (revoked, playing)", dict(states)
    )
