"""`groups add` makes listings and lookups of titles fail, as after a loss of etcd.

Promise: any head-end answers any call. The manual lists these failures only "after a loss of etcd".
Trigger: no fault. A backend reads the catalog and an account's positions from each head-end while groups are added.
Expected: every call succeeds. The control adds no group.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.history_support import (
    LinkPlayback,
    call_required_api,
    ingest_replicated_title,
    wait_for_stable_owners,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message
from tests.support.http_requests import format_response, send_request

PATHS = ["/v1/titles", "/v1/titles/film", "/v1/accounts/customer/positions", "/v1/accounts/customer/streams"]
with LocalCluster("--groups", 3, "--group-size", 4, "--spares", 12, "--headends", 3) as cluster:
    ingest_replicated_title(cluster, "film", 20, 1)
    wait_for_stable_owners(cluster, 3)
    LinkPlayback(
        cluster, call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"})
    ).report_position(5, "paused")
    failure_times = {}

    def add_groups():
        for _ in range(3):
            IS_CONTROL or cluster.run_cli("groups", "add", check=True)
            time.sleep(4)

    with ThreadPoolExecutor(1) as executor:
        addition = executor.submit(add_groups)
        while not addition.done():
            for path, address in ((path, address) for path in PATHS for address in cluster.headend_addresses):
                if (response := send_request(address, "GET", path, None, cluster.token))[0] != 200:
                    failure_times.setdefault(path, []).append(time.monotonic())
                    if len(failure_times[path]) == 1:
                        log_message(path, format_response(*response))
            time.sleep(0.02)
    addition.result()
    exit_with_result(
        not failure_times, "no failed call", {path: len(times) for path, times in failure_times.items()} or "none"
    )
