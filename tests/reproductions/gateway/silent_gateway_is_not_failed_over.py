"""Behind the documented nginx configuration, the playbacks of a gateway that stops answering are not taken over.

gateway-0 gets SIGSTOP. Each of 20 players repeats its segment request after a timeout of 10 s. Needs nginx.
Expected: each player gets its segment from gateway-1 within 90 s.
--control: gateway-0 gets SIGKILL instead.
"""
import signal
from concurrent.futures import ThreadPoolExecutor

from gateway_support import LinkPlayback, run_load_balancer
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

PLAYER_COUNT, TIMEOUT_S = 20, 90


def fetch_next_segment(playback):
    return bool(wait_until(lambda: playback.fetch_file("0/0/1.m4s", timeout_s=10)[0] == 200, TIMEOUT_S))


options = ("--group-size", 3, "--spares", 0, "--gateways", 2)
with LocalCluster(*options) as cluster, run_load_balancer(cluster) as address:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.7, 1))
    playbacks = [LinkPlayback(address, cluster.sign_link("film")) for _ in range(PLAYER_COUNT)]
    for playback in playbacks:
        playback.fetch_required_file("0/0/0.m4s")
    try:
        cluster.signal_process("gateway-0", signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        with ThreadPoolExecutor(PLAYER_COUNT) as executor:
            served_count = sum(executor.map(fetch_next_segment, playbacks))
    finally:
        cluster.signal_process("gateway-0", signal.SIGCONT)
exit_with_result(served_count == PLAYER_COUNT, f"a segment for {PLAYER_COUNT} players in {TIMEOUT_S} s", served_count)
