"""Expected: behind packaging/nginx.conf, a group with two dead nodes does not stop the viewers of other groups.

Two nodes of the group of title "stalled" are killed. Twelve of its viewers report a pause, and wait for the answer.
A viewer of a title in the other group requests a segment every second for 45 s, and must get all of them. With
--control, no pause is reported.
"""
import threading
import time

from gateway_support import LinkPlayback, run_load_balancer
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

VIEWER_COUNT = 12
DURATION_S = 45

options = ("--group-size", 3, "--spares", 0, "--groups", 2, "--gateways", 2)
with LocalCluster(*options) as cluster, run_load_balancer(cluster) as address:
    for seed, title in enumerate(("stalled", "healthy")):
        cluster.ingest_title(title, cluster.generate_film(f"{title}.mp4", 60, 0.3, seed))
    [group] = cluster.list_replica_groups("stalled")
    check_setup(group not in cluster.list_replica_groups("healthy"), "both titles are in one group")
    viewer = LinkPlayback(address, cluster.sign_link("healthy"))
    playbacks = [LinkPlayback(address, cluster.sign_link("stalled")) for _ in range(VIEWER_COUNT)]
    cluster.kill_processes(*cluster.list_group_nodes(group)[:2])
    for playback in [] if IS_CONTROL else playbacks:
        threading.Thread(target=playback.send_report, args=(5, "paused", 120), daemon=True).start()
    start_time, failures = time.monotonic(), []
    while (elapsed_s := int(time.monotonic() - start_time)) < DURATION_S:
        if (status := viewer.fetch_file(f"0/0/{elapsed_s // 3}.m4s")[0]) != 200:
            failures.append((elapsed_s, status))
        time.sleep(1)
    exit_with_result(not failures, "HTTP 200 for each segment of the healthy title", f"(time_s, status) {failures}")
