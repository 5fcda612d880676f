"""One admission creates two streams if an owner pauses for over 1 s, and `max_streams` revokes a viewer within the
limit.

Trigger: a title has a replica in each of two groups. Each account has one playback and max_streams=2, and starts a
second stream with a single request to a running head-end, while the other head-end is paused for 1.3 s.
Expected: every first playback continues.
--control: no head-end pauses.
"""
import signal
import time

from concurrent.futures import ThreadPoolExecutor

from history_support import find_distinct_owners
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, send_request, wait_until
from streams_support import LinkPlayback, sign_link

ACCOUNTS = [f"customer-{index}" for index in range(16)]

with LocalCluster("--headends", 2, "--groups", 2, "--group-size", 4, "--spares", 0, "--link-mbit", 100) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1, 1))
    for viewer_count in range(60, 600, 60):
        if cluster.list_replica_groups("film") != [0, 1]:
            cluster.run_cli("titles", "prepare", "film", "--viewers", viewer_count)
    wait_until(lambda: cluster.list_replica_groups("film") == [0, 1], 10, "two replicas")
    wait_until(lambda: find_distinct_owners(cluster), 60, "distinct owners")
    playbacks = [
        LinkPlayback(cluster, sign_link(cluster, title="film", account=name, max_streams=2)) for name in ACCOUNTS
    ]
    time.sleep(3)

    def admit_stream(account):
        request = {"title": "film", "account": account, "max_streams": 2}
        return send_request(cluster.headend_addresses[0], "POST", "/v1/streams", request, cluster.token)[0]

    if not IS_CONTROL:
        cluster.signal_process("headend-1", signal.SIGSTOP)
    with ThreadPoolExecutor(len(ACCOUNTS)) as executor:
        admissions = executor.map(admit_stream, ACCOUNTS)
        time.sleep(1.3)
        cluster.signal_process("headend-1", signal.SIGCONT)
        log_message("admissions:", list(admissions))
    time.sleep(8)
    statuses = [playback.fetch_file("0/0/1.m4s")[0] for playback in playbacks]
exit_with_result(403 not in statuses, "no revoked playback", f"statuses={statuses}")
