"""The nodes stop answering after the takeover for a `stopped` report, and a request for a playlist follows that report.

Expected: both get 503 within 30 s, which is before a load balancer takes the gateway for failed.
--control: the report is `paused`.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import LinkPlayback, restart_gateway_with_proxy
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0) as cluster, ThreadPoolExecutor() as executor:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.2, 1))
    playback = LinkPlayback(cluster.gateway_address, cluster.sign_link("film"))
    restart_gateway_with_proxy(cluster, delay_s=1.5)
    report = executor.submit(playback.send_report, 2, "paused" if IS_CONTROL else "stopped", timeout_s=35)
    time.sleep(0.7)
    for index in range(3):
        cluster.signal_process(f"node-{index}", signal.SIGSTOP)
    start_time = time.monotonic()
    status, _ = playback.fetch_file("master.m3u8", timeout_s=35)
    statuses = [report.result()[0], status]
    duration_s = time.monotonic() - start_time
    for index in range(3):
        cluster.signal_process(f"node-{index}", signal.SIGCONT)
exit_with_result(
    statuses == [503, 503] and duration_s < 30, "HTTP 503 twice within 30 s", f"{statuses} after {duration_s:.1f} s"
)
