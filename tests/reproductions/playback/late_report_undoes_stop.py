"""Expected: a delayed report with a lower `sequence` does not undo a later `stopped` report (docs/players.md).

A viewer with max_streams=1 pauses episode 1 (sequence 2, delayed by 3 s), stops it (sequence 3), and starts episode 2.
Episode 1 must stay stopped and resume at its position. With --control, report 2 arrives in order.
"""
import time

from gateway_support import LinkPlayback, get_stream, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, send_request


def send_report(playback, sequence, position_s, state):
    body = {"position_s": position_s, "state": state, "sequence": sequence}
    return send_request(playback.address, "POST", playback.path + "position", body)[0]


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    for seed in (1, 2):
        cluster.ingest_title(f"episode-{seed}", cluster.generate_film(f"{seed}.mp4", 30, 0.5, seed))
    link_path = sign_link(cluster, account="alice", max_streams=1)
    first = LinkPlayback(cluster.gateway_address, link_path, title="episode-1")
    check_setup(send_report(first, 1, 10, "playing") == 200, "report 1")
    if IS_CONTROL:
        check_setup(send_report(first, 2, 11, "paused") == 200, "report 2")
    check_setup(send_report(first, 3, 11, "stopped") == 200, "report 3")
    time.sleep(1.5)
    second = LinkPlayback(cluster.gateway_address, link_path, title="episode-2")
    check_setup(send_report(second, 1, 0, "playing") == 200, "report of episode 2")
    time.sleep(1.5)
    if not IS_CONTROL:
        send_report(first, 2, 11, "paused")
    time.sleep(3)
    state = get_stream(cluster, first.stream_id)["state"]
    request = {"title": "episode-1", "stream_id": first.stream_id}
    response = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
    exit_with_result(
        state == "stopped" and response[0] == 200,
        "state=stopped, and HTTP 200 for the resume",
        f"state={state}, and {format_response(*response)}",
    )
