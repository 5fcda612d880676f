"""Concurrent starts of one URL at several gateways exceed max_playbacks_per_url.

Promise: one URL reserves at most `max_playbacks_per_url` (16) playbacks at all gateways together.
Trigger: no fault. 60 players open one URL at the same time, through three gateways.
Expected: at most 16 active streams. The control opens it 60 times in sequence.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.history_support import (
    call_required_api,
    ingest_replicated_title,
    wait_for_stable_owners,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from tests.support.http_requests import send_request

with LocalCluster("--groups", 3, "--group-size", 5, "--spares", 0, "--gateways", 3) as cluster:
    ingest_replicated_title(cluster, "film", 60, 1)
    wait_for_stable_owners(cluster, 3)
    link = call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"})
    addresses = [cluster.read_config(f"gateway-{index}")["listen"] for index in range(3)]
    with ThreadPoolExecutor(1 if IS_CONTROL else 60) as executor:
        responses = list(
            executor.map(
                lambda index: send_request(addresses[index % 3], "POST", link["link_path"] + "playbacks", {}), range(60)
            )
        )
    time.sleep(3)
    active_count = len(call_required_api(cluster, "GET", "/v1/accounts/customer/streams")["streams"])
    exit_with_result(
        active_count <= 16,
        "at most 16 active streams",
        f"{active_count}, after {sum(status == 200 for status, _ in responses)} successful starts",
    )
