"""With max_streams=1, a repeated `stopped` report of a finished title revokes the title that the account is playing.

These are the requests of the player page: it reports `stopped` at the end of a title, admits the next title after a
click, and then reports `stopped` for the finished title again. Closing the finished title's tab sends the same report.
The fault needs that report to take over 20 ms, so a proxy delays the head-end's responses to the gateway by 25 ms.
Expected: the account's only playing stream is not revoked.
--control: the finished title reports `stopped` only once.
"""
import time

from gateway_support import LinkPlayback, restart_gateway_with_proxy, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response

ACCOUNT_COUNT, RESPONSE_DELAY_S = 5, 0.025

failures = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    restart_gateway_with_proxy(cluster, RESPONSE_DELAY_S)
    for seed in (1, 2):
        cluster.ingest_title(f"episode-{seed}", cluster.generate_film("film.mp4", 20, 0.7, seed))
    for index in range(ACCOUNT_COUNT):
        link_path = sign_link(cluster, account=f"customer-{index}", max_streams=1)
        finished = LinkPlayback(cluster.gateway_address, link_path, title="episode-1")
        finished.fetch_required_file("0/0/9.m4s")
        finished.report_position(20, "stopped")
        time.sleep(1.5)
        current = LinkPlayback(cluster.gateway_address, link_path, title="episode-2")
        if not IS_CONTROL:
            finished.send_report(20, "stopped")
        time.sleep(1)
        status, content = current.fetch_file("0/0/0.m4s")
        if status != 200:
            failures.append(format_response(status, content))
exit_with_result(
    not failures, f"HTTP 200 for episode-2 in {ACCOUNT_COUNT} accounts", f"{len(failures)} failures {failures[:1]}"
)
