"""An account that started 1,000 streams in 30 days can be neither revoked nor listed, and its viewer plays on.

The bucket files have the size that docs/positions.md gives for 30 days: 0.9 GB, which the script needs once in TMPDIR.
The script first waits until the nodes have read every file once. No process is faulty.

Expected: one of five revocations succeeds and ends the account's player, and the account's positions are listed.
--control: the account has 10 earlier streams.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, format_response, log_message, wait_until
from streams_support import add_archived_positions

ACCOUNT = "customer-1"
STREAM_COUNT = 10 if IS_CONTROL else 1000
with LocalCluster("--spares", 0, "--gateways", 0, "--group-size", 3) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 200, 0.1, 1))
    add_archived_positions(cluster, 2100, 15 * 86400, {4 * index: ACCOUNT for index in range(STREAM_COUNT)})
    wait_until(lambda: cluster.call_api("GET", "/v1/accounts/other/positions")[0] == 200, 120, "listing", 20)
    time.sleep(5)
    player = Player(cluster, "film", "--account", ACCOUNT)
    player.wait_for_event("unit")
    for _ in range(5):
        revocation = cluster.call_api("DELETE", f"/v1/accounts/{ACCOUNT}/streams", timeout_s=60)
        log_message("revocation:", format_response(*revocation))
        time.sleep(6)
        if revocation[0] == 200:
            break
    log_message("another account:", format_response(*cluster.call_api("GET", "/v1/accounts/other/positions")))
    listing = cluster.call_api("GET", f"/v1/accounts/{ACCOUNT}/positions", timeout_s=60)
    has_ended = bool(player.list_events("error"))
exit_with_result(
    revocation[0] == listing[0] == 200 and has_ended,
    "HTTP 200 for the revocation and the listing, and has_ended=True for the player",
    f"HTTP {revocation[0]} and HTTP {listing[0]}, and has_ended={has_ended}",
)
