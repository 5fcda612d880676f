"""5 s after a gateway's loss, new viewers get the reserve that was kept for its viewers, and those are refused.

Promise: "an unpause within 30 min is never refused", and a pause keeps its reservation "also if the gateway
dies";
Trigger: 2 gateways of 100 Mbit/s have 8 viewers of 4 Mbit/s each. Those of gateway 0 pause, and it is killed. From
7 s later on, 14 new viewers ask gateway 1 for a start (none with --control). Then the paused viewers continue
there.
Expected: each of them gets its next segment within 8 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.control_support import (
    ControlCluster,
    GatewayPlayback,
    describe_gateway_loads,
    wait_for_gateways,
)
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
    wait_until,
)


def start_viewer(address, state):
    playback = GatewayPlayback(address, cluster.sign_url("film"))
    time.sleep(0.3)
    check_setup(not playback.path or playback.send_report(state)[0] == 200, f"report of state={state}")
    return playback


def continue_playback(playback):
    playback.address = addresses[1]
    playback.send_report("playing")
    wait_until(lambda: playback.fetch_segment(0)[0] == 200, 8, interval_s=1)
    return playback.fetch_segment(0)


options = ("--group-size", 5, "--spares", 0, "--gateways", 2, "--link-mbit", 10000, "--set", "gateway.link_mbit=100")
with ControlCluster(*options) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 4, 1))
    addresses = [cluster.get_gateway_address(index) for index in range(2)]
    wait_for_gateways(cluster, 2)
    playbacks = [start_viewer(addresses[index % 2], "playing" if index % 2 else "paused") for index in range(16)]
    check_setup(all(playback.path for playback in playbacks), "one of the first 16 viewers was refused")
    cluster.kill_processes("gateway-0")
    time.sleep(7)
    new_count = sum(bool(start_viewer(addresses[1], "playing").path) for _ in range(0 if IS_CONTROL else 14))
    time.sleep(1.5)
    log_message(f"{new_count} new viewers; reserved/capacity in Mbit/s: {describe_gateway_loads(cluster)}")
    with ThreadPoolExecutor(8) as pool:
        failures = [response for response in pool.map(continue_playback, playbacks[::2]) if response[0] != 200]
exit_with_result(
    not failures,
    "a segment for each of 8 paused viewers",
    f"{len(failures)} refused for 8 s" + (f": {format_response(*failures[0])}" if failures else ""),
)
