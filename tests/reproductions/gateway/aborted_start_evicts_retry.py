"""A start that its player has aborted during a head-end outage still runs, and evicts that player's retry.

While the head-end is down, each player opens its link, closes the connection after 1 s, as in a page reload, and opens
the link again. Half of the players resume a stream. The others start a new one with max_streams=1.
Expected: after the head-end's restart, the playback that each player has received serves a segment.
--control: no player aborts a request.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, log_message, send_request

PLAYER_COUNT = 20


def reload_page(address, link_path, request):
    """Returns the response to the first segment request."""
    if not IS_CONTROL:
        send_request(address, "POST", link_path + "playbacks", request, timeout_s=1)
    try:
        playback = LinkPlayback(address, link_path, **request)
    except RuntimeError:  # The player page repeats a start after status 503.
        time.sleep(1)
        playback = LinkPlayback(address, link_path, **request)
    time.sleep(2)
    return playback.fetch_file("0/0/5.m4s")


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, ThreadPoolExecutor(PLAYER_COUNT) as executor:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.7, 1))
    address, starts = cluster.gateway_address, []
    for index in range(PLAYER_COUNT // 2):
        link_path = sign_link(cluster, title="film")
        starts.append((link_path, {"stream_id": LinkPlayback(address, link_path).report_position(10, "stopped")}))
        starts.append((sign_link(cluster, title="film", account=f"customer-{index}", max_streams=1), {}))
    cluster.kill_processes("headend-0")
    futures = [executor.submit(reload_page, address, *start) for start in starts]
    time.sleep(2)
    cluster.start_processes("headend-0")
    failure_counts = {"resume": 0, "max_streams": 0}
    for (_, request), future in zip(starts, futures):
        status, content = future.result()
        log_message(request, format_response(status, content))
        failure_counts["resume" if request else "max_streams"] += status != 200
exit_with_result(
    not any(failure_counts.values()), f"HTTP 200 for {PLAYER_COUNT} players", f"failure_counts={failure_counts}"
)
