"""Behind the supplied nginx files, restarting two gateways one after the other fails every request for about 7 s.

Promise (docs/players.md "Several gateways"): the supplied configurations fail over between gateways, and nginx
repeats a request, "so players that never retry play on too". docs/cdn.md tells operators to restart the gateways.
Trigger: gateway-0 is restarted with SIGTERM. 3 s after it is healthy again, gateway-1 is restarted. At least one
gateway is healthy at all times. The control restarts only gateway-0.
Expected: every request through packaging/nginx.conf and packaging/cdn-nginx.conf gets status 200.
"""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.edge_support import CDN_OPTIONS, LinkPlayback, run_proxy, send_http, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message, wait_until
from tests.support.api_calls import list_gateway_addresses

PLAYBACK_COUNT = 16
is_finished = threading.Event()


def play_title(file_name, playback):
    """Returns (file_name, time, status) of each failed request."""
    segments, failures = playback.list_segments(playback.list_playlists()[0][0]), []
    for index in range(1000):
        for response in playback.fetch_file(segments[index % len(segments)]), playback.send_report(1):
            if response.status != 200:
                failures.append((file_name, time.monotonic(), response.status))
        if is_finished.wait(0.5):
            return failures


with LocalCluster("--group-size", 4, "--spares", 0, *CDN_OPTIONS) as cluster, contextlib.ExitStack() as stack:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    gateways = list_gateway_addresses(cluster, 2)
    playbacks = []
    for name in ("nginx.conf", "cdn-nginx.conf"):
        address, _ = stack.enter_context(run_proxy(name, gateways))
        for _ in range(PLAYBACK_COUNT):
            playbacks.append((name, LinkPlayback(address, sign_link(cluster, title="film", cdn=name != "nginx.conf"))))
    executor = stack.enter_context(ThreadPoolExecutor(len(playbacks)))
    stack.callback(is_finished.set)
    players = [executor.submit(play_title, *playback) for playback in playbacks]
    for index in range(1 if IS_CONTROL else 2):
        time.sleep(3)
        cluster.signal_process(f"gateway-{index}", signal.SIGTERM)
        wait_until(lambda: not cluster.get_process_id(f"gateway-{index}"), 15, "exit of the gateway")
        time.sleep(0.5)
        cluster.start_processes(f"gateway-{index}")
        wait_until(lambda: send_http(gateways[index], "/healthz").status == 200, 10, "health of the gateway")
        log_message(f"gateway-{index} is healthy again")
    time.sleep(12)
    is_finished.set()
    failures = [failure for player in players for failure in player.result()]
    results = []
    for name in ("nginx.conf", "cdn-nginx.conf"):
        times = [failure_time for file_name, failure_time, _ in failures if file_name == name]
        statuses = sorted({status for file_name, _, status in failures if file_name == name})
        details = f" with status {statuses} during {max(times) - min(times):.1f} s" if times else ""
        results.append(f"{name}: {len(times)} failed requests{details}")
    exit_with_result(not failures, "no failed request", ", ".join(results))
