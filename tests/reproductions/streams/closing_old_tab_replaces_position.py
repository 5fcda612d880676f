"""Closing a long-paused player makes its stream the account's newest, in the positions list and for max_streams.

Each of ten customers pauses a playback at 10 s until its reservation ends (max_pause_s=3 stands for 30 minutes), and
watches the title in a new playback up to 80 s. The first player is then closed, and reports `stopped` as the web page
does on `pagehide`. The links have max_streams=1.

Expected: each account's positions list the second stream at 80 s, and that stream still gets segments.
--control: the first player sends no report when it is closed.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message, wait_until
from streams_support import LinkPlayback, list_account, look_up_stream, sign_link

ACCOUNTS = [f"customer-{index}" for index in range(10)]
with LocalCluster("--spares", 0, "--set", "headend.admission.max_pause_s=3") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 100, 0.2, 1))
    links = {account: sign_link(cluster, title="film", account=account, max_streams=1) for account in ACCOUNTS}
    old_playbacks = {account: LinkPlayback(cluster, link) for account, link in links.items()}
    old_ids = [playback.report_position(10, "paused") for playback in old_playbacks.values()]
    wait_until(
        lambda: all(look_up_stream(cluster, stream_id)["state"] == "stopped" for stream_id in old_ids),
        30,
        "end of the paused reservations",
    )
    time.sleep(2)
    wrong_position_count = revoked_count = 0
    for account in ACCOUNTS:
        playback = LinkPlayback(cluster, links[account])
        playback.report_position(80, "playing")
        time.sleep(0.5)
        if not IS_CONTROL:
            old_playbacks[account].send_report(10, "stopped")
        time.sleep(1)
        response = playback.fetch_file("0/0/40.m4s")
        [listed] = list_account(cluster, account, "positions")
        log_message(f"account={account} position_s={listed['position_s']} segment: {format_response(*response)}")
        wrong_position_count += listed["stream_id"] != playback.stream_id
        revoked_count += response[0] != 200
exit_with_result(
    wrong_position_count == revoked_count == 0,
    "0 of 10 lists with the old position, and 0 current playbacks revoked",
    f"{wrong_position_count} such lists, and {revoked_count} revoked",
)
