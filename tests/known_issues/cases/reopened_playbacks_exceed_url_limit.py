"""Stopped playbacks that are reopened at other gateways give one URL more than `max_playbacks_per_url` reservations.

Promise: one URL reserves at most 16 playbacks at all gateways together.
Trigger: no fault and no concurrency. One URL starts and stops 32 playbacks. Then each reports `playing`, half of
them at each of two gateways.
Expected: at most 16 reservations. The control starts 32 new playbacks in place of the reports.
"""

import time

from tests.known_issues.support.accounts_support import AccountCluster, ReportingPlayback
from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result

with AccountCluster("--groups", 1, "--group-size", 5, "--spares", 0, "--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.1, 1))
    addresses = [cluster.read_config(f"gateway-{index}")["listen"] for index in range(2)]
    link, playbacks = cluster.sign_url("film", account="customer"), []
    for _ in range(32):
        playbacks.append(cluster.start_playback(link))
        playbacks[-1].store_report("stopped", 2)
    time.sleep(3)
    for index, playback in enumerate(playbacks):
        cluster.gateway_address = playback.address = addresses[index % 2]
        ReportingPlayback(cluster, link) if IS_CONTROL else playback.send_report("playing", 2)
    stream_count = len(cluster.list_active_streams("customer"))
    exit_with_result(stream_count <= 16, "at most 16 active streams", stream_count)
