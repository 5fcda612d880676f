"""Playbacks whose reservation has ended are admitted again into the capacity that is kept for a gateway's loss.

Promises (docs/players.md): "Several gateways admit only what fits without the largest", and a later request "admits
the same stream again, which can be refused".
Trigger: two gateways have link_mbit=20. Eight playbacks of 2 Mbit/s start and stop. New playbacks then fill the
cluster, one at a time, until both gateways refuse. The stopped ones request a segment, one at a time. Gateway 1 is
killed, and its players continue at gateway 0. The control resumes the stopped streams through their links instead,
which is refused.
Expected: no playback of the fill is refused after the loss of the gateway.
"""

import time

from tests.known_issues.support.edge_support import (
    LinkPlayback,
    describe_response,
    list_gateway_addresses,
    send_http,
    sign_link,
)
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)

STATUS_DELAY_S = 2.5  # Longer than a round of the gateways' status reports.

with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 2, "--set", "gateway.link_mbit=20") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 2, 1))
    addresses = list_gateway_addresses(cluster, 2)
    stopped_playbacks = []
    for _ in range(8):
        link_path = sign_link(cluster, title="film")
        playback = LinkPlayback(addresses[0], link_path)
        check_setup(playback.send_report(3, "stopped").status == 200, "the stop was refused")
        stopped_playbacks.append((link_path, playback))
    admitted_playbacks = []
    while True:
        time.sleep(STATUS_DELAY_S)
        try:
            playback = LinkPlayback(addresses[len(admitted_playbacks) % 2], sign_link(cluster, title="film"))
        except RuntimeError as error:
            check_setup("reserve for the loss" in str(error), error)
            break
        check_setup(playback.send_report(3, "paused").status == 200, "the pause was refused")
        admitted_playbacks.append(playback)
    log_message(f"the cluster is full with {len(admitted_playbacks)} playbacks")
    restart_statuses = []
    for index, (link_path, playback) in enumerate(stopped_playbacks):
        if IS_CONTROL:
            body = {"stream_id": playback.stream_id}
            response = send_http(addresses[index % 2], link_path + "playbacks", "POST", body=body)
        else:
            response = playback.fetch_file("0/0/1.m4s", addresses[index % 2])
        restart_statuses.append(response.status)
        time.sleep(1)
    log_message(f"restart_statuses={restart_statuses}")
    cluster.kill_processes("gateway-1")
    time.sleep(1)
    responses = [playback.fetch_file("0/0/2.m4s", addresses[0]) for playback in admitted_playbacks]
    log_message(*{describe_response(response) for response in responses})
    refusal_count = sum(response.status != 200 for response in responses)
    exit_with_result(
        refusal_count == 0,
        "no refusal of an admitted playback after the loss of one gateway",
        f"{refusal_count} of {len(responses)} refused, after {restart_statuses.count(200)} restarts in a full cluster",
    )
