"""A head-end that pauses for 4 s admits its queued requests again, which revokes the viewers that they belong to.

Twelve accounts each start one `play --max-streams 1` while one of two head-ends is paused. The paused one owns no
group. A client that has chosen it repeats the request on the other head-end after 1 s, without an idempotency_key, and
plays. The paused head-end then admits a second stream, which has no viewer and is the account's newest.

Expected: every player continues, and each account's positions list the stream that plays.
--control: no head-end is paused.
"""
import signal
import time

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result, log_message
from streams_support import list_account

ACCOUNTS = [f"customer-{index}" for index in range(12)]
with LocalCluster("--headends", 2, "--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 60, 0.2, 1))
    [owner] = [group["owner"] for group in cluster.get_status()["groups"]]
    [standby] = {"headend-0", "headend-1"} - {owner}
    if not IS_CONTROL:
        cluster.signal_process(standby, signal.SIGSTOP)
    try:
        players = {account: Player(cluster, "film", "--account", account, "--max-streams", 1) for account in ACCOUNTS}
        time.sleep(4)
    finally:
        cluster.signal_process(standby, signal.SIGCONT)
    stream_ids = {account: player.wait_for_event("admitted")["stream_id"] for account, player in players.items()}
    time.sleep(8)
    errors = [event["message"] for player in players.values() for event in player.list_events("error")]
    wrong_listing_count = 0
    for account in ACCOUNTS:
        [listed] = list_account(cluster, account, "positions")
        wrong_listing_count += listed["stream_id"] != stream_ids[account]
        log_message(
            f"account={account} stream_id={stream_ids[account]} errors={players[account].list_events('error')}",
            f"listed_id={listed['stream_id']} listed_position_s={listed['position_s']}",
        )
exit_with_result(
    not errors and wrong_listing_count == 0,
    "0 of 12 players ended, and 0 position lists with a stream that never played",
    f"{len(errors)} ended {errors[:1]}, and {wrong_listing_count} such lists",
)
