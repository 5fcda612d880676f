"""`max_streams` acts up to 5 s late if a group's owner changes during a start. It needs no
fault.

Promise: the oldest stream beyond the limit is revoked within 0.2 s of the new grant's use.
Trigger: 100 accounts with max_streams=1 have one viewer and a second grant. An operator removes two drained groups,
so the two head-ends balance the owners of the others. When that is complete, the second viewers connect.
Expected: each account has one active stream 2 s later. The control removes no group.
"""

import time

from tests.known_issues.support.history_support import (
    call_required_api,
    ingest_replicated_title,
    wait_for_stable_owners,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until
from tests.support.subscription import use_grant

ACCOUNTS = [f"customer-{index}" for index in range(100)]
with LocalCluster("--groups", 4, "--group-size", 4, "--spares", 0, "--headends", 2) as cluster:
    owners = wait_for_stable_owners(cluster, 4)
    removed_groups = [group for group in owners if owners[group] == owners[3]]
    for group in removed_groups:
        cluster.run_cli("groups", "drain", group, check=True)
    ingest_replicated_title(cluster, "film", 60, 2)

    def admit_viewer(account):
        body = {"title": "film", "account": account, "max_streams": 1, "start_s": ACCOUNTS.index(account) % 50}
        return call_required_api(cluster, "POST", "/v1/streams", body)

    def has_balanced_owners():
        groups = [group for group in cluster.get_status()["groups"] if group["group"] not in removed_groups]
        return len({group["owner"] for group in groups if group["is_admitting"]}) == 2

    def list_accounts_above_limit():
        return [
            account
            for account in ACCOUNTS
            if len(call_required_api(cluster, "GET", f"/v1/accounts/{account}/streams")["streams"]) > 1
        ]

    for group in removed_groups[: 0 if IS_CONTROL else 1]:
        cluster.run_cli("groups", "remove", group, check=True)
    for account in ACCOUNTS:
        use_grant(admit_viewer(account))
    grants = [admit_viewer(account) for account in ACCOUNTS]
    if not IS_CONTROL:
        cluster.run_cli("groups", "remove", removed_groups[1], check=True)
        wait_until(has_balanced_owners, 15, "change of an owner", 0.02)
    for grant in grants:
        use_grant(grant)
    use_time = time.monotonic()
    time.sleep(2)
    late_accounts = list_accounts_above_limit()
    wait_until(lambda: not list_accounts_above_limit(), 20)
    exit_with_result(
        not late_accounts,
        "no account above its limit after 2 s",
        f"{len(late_accounts)} of {len(ACCOUNTS)}, and none after {time.monotonic() - use_time:.1f} s",
    )
