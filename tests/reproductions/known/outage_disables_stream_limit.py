"""An account keeps two playbacks with max_streams=1 after an outage of 100 s of one group has ended.

The first playback is paused in group 1. Two of that group's three nodes are down while the second starts in group 0.
Expected: 30 s after the group has recovered, only one playback gets segments.
--control: the outage lasts 10 s.
"""
import time

from known_support import LinkPlayback, call_required_api
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request


def send_reports(playbacks, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for playback in playbacks:
            send_request(playback.address, "POST", playback.path + "position", {"position_s": 1, "state": "playing"})
        time.sleep(2)


with LocalCluster("--groups", 2, "--group-size", 3, "--spares", 0) as cluster:
    film, titles_by_group = cluster.generate_film("film.mp4", 60, 0.2, 1), {}
    for title in ("first", "second"):
        cluster.ingest_title(title, film)
        titles_by_group[cluster.list_replica_groups(title)[0]] = title
    link = call_required_api(cluster, "POST", "/v1/urls", {"all_titles": True, "account": "customer", "max_streams": 1})
    playbacks = [LinkPlayback(cluster, link, title=titles_by_group[1])]
    playbacks[0].report_position(1, "paused")
    time.sleep(2)
    failed_nodes = cluster.list_group_nodes(1)[:2]
    cluster.kill_processes(*failed_nodes)
    playbacks.append(LinkPlayback(cluster, link, title=titles_by_group[0]))
    send_reports([playback for playback in playbacks[1:] if playback.path], 10 if IS_CONTROL else 100)
    cluster.start_processes(*failed_nodes)
    cluster.wait_for_redundancy(2)
    send_reports([playback for playback in playbacks if playback.path], 30)
    playback_count = sum(playback.can_fetch_segment(20) for playback in playbacks)
    check_setup(playback_count, "no playback gets a segment")
exit_with_result(playback_count == 1, "playback_count=1", f"playback_count={playback_count}")
