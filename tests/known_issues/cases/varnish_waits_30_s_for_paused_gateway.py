"""Behind the supplied Varnish file, a silent gateway blocks segments for 30 s, even for players that retry.

Promise (docs/cdn.md): "Both configurations move to another gateway if one dies or stops answering."
Trigger: 12 CDN playbacks each fetch a new segment every 2 s, and repeat a request after 4 s without a response.
gateway-0 is paused with SIGSTOP, as after a power loss of its machine. The control omits the pause. With --nginx,
the edge is packaging/cdn-nginx.conf, for comparison.
Expected: every segment arrives within 12 s, which allows for a failure detection of 4 s and two repeated requests.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.edge_support import CDN_OPTIONS, LinkPlayback, run_proxy, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message
from tests.support.api_calls import list_gateway_addresses
from tests.support.polling import sleep_until

CONFIG_FILE_NAME = "cdn-nginx.conf" if "--nginx" in sys.argv else "cdn-varnish.vcl"
PLAYBACK_COUNT = 12
SEGMENTS_PER_PLAYBACK = 8
MAX_WAIT_S = 12


def play_segments(playback, segments):
    """Returns the longest time from the first request for a segment to its arrival."""
    start_time, max_wait_s = time.monotonic(), 0
    for index, segment in enumerate(segments):
        sleep_until(start_time + 2 * index)
        request_time = time.monotonic()
        while playback.fetch_file(segment, timeout_s=4).status != 200 and time.monotonic() < request_time + 70:
            time.sleep(0.1)
        max_wait_s = max(max_wait_s, time.monotonic() - request_time)
    return max_wait_s


with LocalCluster("--group-size", 4, "--spares", 0, *CDN_OPTIONS) as cluster, ThreadPoolExecutor(16) as executor:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 2 * PLAYBACK_COUNT * SEGMENTS_PER_PLAYBACK, 0.2, 1))
    with run_proxy(CONFIG_FILE_NAME, list_gateway_addresses(cluster, 2)) as (address, _):
        time.sleep(2)  # Both health probes have succeeded by then.
        players = []
        for index in range(PLAYBACK_COUNT):
            playback = LinkPlayback(address, sign_link(cluster, title="film", cdn=True))
            segments = playback.list_segments(playback.list_playlists()[0][0])[index * SEGMENTS_PER_PLAYBACK :]
            players.append(executor.submit(play_segments, playback, segments[:SEGMENTS_PER_PLAYBACK]))
        time.sleep(5)
        if not IS_CONTROL:
            cluster.signal_process("gateway-0", signal.SIGSTOP)
        try:
            waits_s = sorted(round(player.result(), 1) for player in players)
        finally:
            cluster.signal_process("gateway-0", signal.SIGCONT)
    log_message(f"longest wait of each playback: {waits_s}")
    late_count = sum(wait_s > MAX_WAIT_S for wait_s in waits_s)
    actual = f"{late_count} of {PLAYBACK_COUNT} playbacks waited longer, and the longest wait was {waits_s[-1]} s"
    exit_with_result(late_count == 0, f"each segment within {MAX_WAIT_S} s", actual)
