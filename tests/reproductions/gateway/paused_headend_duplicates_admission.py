"""A head-end that continues after a pause admits a gateway's request a second time, which revokes the real playback.

Players of separate accounts with max_streams=1 each open their link once. The head-end that does not own the group is
paused for 3 s while starts are in flight, so the gateway repeats those on the other head-end.
Expected: each playback that has started serves a segment afterwards.
--control: no head-end is paused.
"""
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, send_request, wait_until

ROUND_COUNT, PLAYER_COUNT = 25, 40


def run_round(cluster, executor, round_index):
    """Returns the failed segment responses. Each gateway thread picks a random head-end when it starts."""
    address = cluster.gateway_address
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(address, "GET", "/healthz")[0] == 200, 10, "gateway")
    [paused_name] = {"headend-0", "headend-1"} - {cluster.get_status()["groups"][0]["owner"]}
    link_paths = [
        sign_link(cluster, title="film", account=f"customer-{round_index}-{index}", max_streams=1)
        for index in range(PLAYER_COUNT)
    ]
    futures = [executor.submit(LinkPlayback, address, link_path) for link_path in link_paths]
    futures[0].exception()
    try:
        if not IS_CONTROL:
            cluster.signal_process(paused_name, signal.SIGSTOP)
        time.sleep(3)
    finally:
        cluster.signal_process(paused_name, signal.SIGCONT)
    time.sleep(2)
    playbacks = [future.result() for future in futures if not future.exception()]
    responses = [playback.fetch_file("0/0/0.m4s") for playback in playbacks]
    for playback in playbacks:
        playback.send_report(0, "stopped")
    return [format_response(*response) for response in responses if response[0] != 200]


options = ("--group-size", 3, "--spares", 0, "--headends", 2)
with LocalCluster(*options) as cluster, ThreadPoolExecutor(16) as executor:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 10, 0.3, 1))
    for round_index in range(ROUND_COUNT):
        if failures := run_round(cluster, executor, round_index):
            break
exit_with_result(
    not failures,
    "HTTP 200 for each playback",
    f"{len(failures)} failures of {PLAYER_COUNT} in round {round_index + 1} {failures[:1]}",
)
