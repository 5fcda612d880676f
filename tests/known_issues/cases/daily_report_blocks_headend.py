"""`viewings totals --period day` for the brief's library blocks a head-end's event loop for seconds.

Promise: reports by UTC day for 9,000 titles, and timely admission (a single viewer does not wait, and resumes,
renewals and revocations never wait in a head-end).
Trigger: each of 9,000 titles was watched once on each of 30 days, which is far less than 12,000 concurrent viewers
leave. The script stores those streams through `POST /v1/positions`, and requests the default range by day. There is
no fault.
Expected: the report has 270,000 rows, and the head-end never computes for over 1 s without answering a request.
That bound is in CPU time, so it does not depend on the host's load. The control requests the same records by month.
"""

import time

from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)
from tests.known_issues.support.sizes_support import (
    ApiConnection,
    StartProbe,
    import_past_streams,
    ingest_library,
    list_owner_changes,
)
from tests.support.http_requests import format_response

TITLE_COUNT, DAY_COUNT, MAX_BLOCKING_CPU_S = 9000, 30, 1

with LocalCluster("--group-size", 5, "--spares", 0, "--gateways", 0, "--headends", 2) as cluster:
    names = ingest_library(cluster, TITLE_COUNT)
    import_past_streams(cluster, names, [f"customer-{index}" for index in range(50_000)], TITLE_COUNT * DAY_COUNT, 1)
    log_message("stored the titles and streams")
    owner = cluster.get_status()["groups"][0]["owner"]
    owner_address = cluster.read_config(owner)["http_listen"]
    [other_address] = set(cluster.headend_addresses) - {owner_address}

    start_unix_s, probe = time.time(), StartProbe(cluster, names, other_address, owner)
    path = f"/v1/viewing-totals?format=csv&period={'month' if IS_CONTROL else 'day'}"
    status, content = ApiConnection(owner_address, cluster.token, timeout_s=120).call_api("GET", path)
    time.sleep(3)
    max_start_s, failed_start_count, blocking_cpu_s = probe.stop_probing()
    check_setup(status == 200, f"report: {format_response(status, content)}")
    exit_with_result(
        blocking_cpu_s <= MAX_BLOCKING_CPU_S,
        f"at most {MAX_BLOCKING_CPU_S} s of CPU time without an answer",
        f"{blocking_cpu_s} s for {len(content.splitlines()) - 1} rows; "
        f"a start at the other head-end took {max_start_s} s with"
        f" {failed_start_count} errors; owner changes: {list_owner_changes(cluster, start_unix_s)}",
    )
