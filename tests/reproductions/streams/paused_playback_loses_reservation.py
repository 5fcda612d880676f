"""A paused playback loses its reservation 30 s after its gateway restarts, and its unpause is then refused.

Two playbacks are affected: one whose renditions a rebalance has put in two groups, and one that resumes a stream that
the backend admitted without a link. Both pause, the gateway restarts, and 45 s later other viewers fill the groups.

Expected: both playbacks get their next segment.
--control: the gateway does not restart.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_responses, format_response, log_message
from streams_support import LinkPlayback, call_required_api, count_reservations, ingest_split_title, sign_link

DURATION_S = 100
OPTIONS = ["--spares", 8, "--link-mbit", 30, "--set", 'headend.catalog.mirrors="off"']
with LocalCluster(*OPTIONS) as cluster:
    ingest_split_title(cluster, "split", DURATION_S)
    cluster.ingest_title("single", cluster.generate_film("single.mp4", DURATION_S, 1.2, 2))
    filler_film, fillers = cluster.generate_film("filler.mp4", DURATION_S, 0.3, 3), {}
    for index in range(8):
        if len(fillers) < 2:
            cluster.ingest_title(f"filler-{index}", filler_film)
            fillers[cluster.list_replica_groups(f"filler-{index}")[0]] = f"filler-{index}"
    check_setup(len(fillers) == 2, f"fillers={fillers} do not cover both groups")
    link = sign_link(cluster, account="customer")
    grant = call_required_api(cluster, "POST", "/v1/streams", {"title": "single", "account": "customer"})
    reference = LinkPlayback(cluster, link, title="single")
    playbacks = {
        "renditions in two groups": LinkPlayback(cluster, link, title="split"),
        "resumed stream of the backend": LinkPlayback(cluster, link, title="single", stream_id=grant["stream_id"]),
    }
    for playback in [reference, *playbacks.values()]:
        playback.fetch_required_file("0/0/0.m4s")
        playback.report_position(1, "paused")
    time.sleep(3)
    log_message("reservations of the paused playbacks:", count_reservations(cluster))
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    time.sleep(45)
    log_message("reservations 45 s later:", count_reservations(cluster))
    for title in fillers.values():
        cluster.fill_group(title, DURATION_S)
    responses = {name: playback.fetch_file("0/0/1.m4s") for name, playback in playbacks.items()}
    log_message("playback of one group that a link started:", format_response(*reference.fetch_file("0/0/1.m4s")))
exit_with_responses(responses, "HTTP 200 for each unpause")
