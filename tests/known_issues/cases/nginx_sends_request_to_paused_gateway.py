"""The supplied nginx files send requests to a gateway that they have known to be silent for 10 s, and wait 60 s.

Promise (docs/cdn.md): both configurations move to another gateway if one "stops answering". Their comment says that
the probe "finds a silent gateway before the request is sent to it".
Trigger: gateway-0 is paused with SIGSTOP while players send requests through nginx. Every 10 s, nginx gives that
gateway one trial request. The probe and the player's request choose their gateway separately, so the trial can be
the player's request, after its probe has gone to the healthy gateway. The control omits the pause.
With --cdn, it uses packaging/cdn-nginx.conf instead of packaging/nginx.conf.
Expected: each request that is sent over 5 s after the pause gets a response within 8 s.
"""

import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection, HTTPException

from tests.known_issues.support.edge_support import CDN_OPTIONS, LinkPlayback, run_proxy, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from tests.support.api_calls import list_gateway_addresses

CONFIG_FILE_NAME = "cdn-nginx.conf" if "--cdn" in sys.argv else "nginx.conf"
PLAYBACK_COUNT = 32
MAX_RESPONSE_TIME_S = 8
is_finished = threading.Event()


def send_requests(playback):
    """Returns the start time of a request that got no response within MAX_RESPONSE_TIME_S, or None."""
    connection = HTTPConnection(playback.address, timeout=MAX_RESPONSE_TIME_S)
    while not is_finished.is_set():
        start_time = time.monotonic()
        try:
            connection.request("POST", playback.path + "position", '{"position_s": 1}')
            connection.getresponse().read()
        except TimeoutError:
            connection.close()
            if start_time > pause_time + 5:
                is_finished.set()
                return start_time
        except (OSError, HTTPException):
            connection.close()


with LocalCluster("--group-size", 4, "--spares", 0, *CDN_OPTIONS) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    with run_proxy(CONFIG_FILE_NAME, list_gateway_addresses(cluster, 2)) as (address, _):
        playbacks = [LinkPlayback(address, sign_link(cluster, title="film")) for _ in range(PLAYBACK_COUNT)]
        pause_time = time.monotonic()
        with ThreadPoolExecutor(PLAYBACK_COUNT) as executor:
            try:
                if not IS_CONTROL:
                    cluster.signal_process("gateway-0", signal.SIGSTOP)
                players = [executor.submit(send_requests, playback) for playback in playbacks]
                is_finished.wait(40 if IS_CONTROL else 150)
            finally:
                is_finished.set()
                cluster.signal_process("gateway-0", signal.SIGCONT)
        delays_s = [player.result() - pause_time for player in players if player.result()]
    actual = (
        f"no response within {MAX_RESPONSE_TIME_S} s to a request {delays_s[0]:.0f} s after it"
        if delays_s
        else "no late one"
    )
    exit_with_result(not delays_s, "a timely response to each request from 5 s after the pause on", actual)
