"""A head-end that pauses for 4 s applies an account's revocation again, to URLs and streams that are newer than it.

Twelve accounts are revoked with the CLI while one of two head-ends, which owns no group, is paused. Each command exits
0. Each account then gets a new URL and starts a playback, as after a change of password.

Expected: all new playbacks and URLs still work after the head-end continues.
--control: no head-end is paused.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request, sleep_until
from streams_support import LinkPlayback, sign_link


def revoke_and_play(account):
    cluster.run_cli("accounts", "revoke", account, check=True)
    link = sign_link(cluster, title="film", account=account)
    playback = LinkPlayback(cluster, link)
    playback.fetch_required_file("0/0/0.m4s")
    return link, playback


with LocalCluster("--headends", 2, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    [owner_index] = [int(group["owner"].removeprefix("headend-")) for group in cluster.get_status()["groups"]]
    cluster.headend_addresses, standby = [cluster.headend_addresses[owner_index]], f"headend-{1 - owner_index}"
    pause_end_time = time.monotonic() + 4
    if not IS_CONTROL:
        cluster.signal_process(standby, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(12) as executor:
            results = list(executor.map(revoke_and_play, [f"customer-{index}" for index in range(12)]))
        sleep_until(pause_end_time)
    finally:
        cluster.signal_process(standby, signal.SIGCONT)
    time.sleep(3)
    playback_count = sum(playback.fetch_file("0/0/1.m4s")[0] == 200 for _, playback in results)
    link_count = sum(send_request(cluster.gateway_address, "GET", link["hls_path"])[0] == 200 for link, _ in results)
exit_with_result(
    playback_count == link_count == 12,
    "12 playbacks and 12 URLs that work",
    f"{playback_count} playbacks and {link_count} URLs",
)
