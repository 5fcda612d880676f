"""Any change of gateway counts as the return of a lost gateway's viewer, so new viewers get that viewer's reserve.

Trigger: 3 gateways of 100 Mbit/s. Gateway 0 has 16 paused viewers of 4 Mbit/s, and is killed. New viewers then
start until both survivors refuse. Each sends its later requests to the other survivor, as behind a load balancer
without affinity (with --control, to the same one). Then the paused viewers continue, and try both survivors.
Expected: each paused viewer gets its next segment within 8 s.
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


def continue_playback(playback):
    responses = []

    def fetch_from_any_survivor():
        for playback.address in addresses[1:]:
            playback.send_report("playing")
            responses.append(playback.fetch_segment(0))
            if responses[-1][0] == 200:
                return True
        return False

    wait_until(fetch_from_any_survivor, 8, interval_s=1)
    return responses[-1]


options = ("--group-size", 5, "--spares", 0, "--gateways", 3, "--link-mbit", 10000, "--set", "gateway.link_mbit=100")
with ControlCluster(*options) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 4, 1))
    addresses = [cluster.get_gateway_address(index) for index in range(3)]
    wait_for_gateways(cluster, 3)
    paused_playbacks = [GatewayPlayback(addresses[0], cluster.sign_url("film")) for _ in range(16)]
    for playback in paused_playbacks:
        check_setup(playback.path and playback.send_report("paused")[0] == 200, "a paused playback")
    time.sleep(4)
    cluster.kill_processes("gateway-0")
    time.sleep(7)
    new_playbacks = []
    for index in range(70):
        playback = GatewayPlayback(addresses[1 + index % 2], cluster.sign_url("film"))
        time.sleep(0.3)
        if playback.path:
            playback.address = addresses[1 + (index + (not IS_CONTROL)) % 2]
            playback.send_report("playing")
            new_playbacks.append(playback)
    for playback in new_playbacks:
        playback.send_report("playing")
    time.sleep(2)
    log_message(f"{len(new_playbacks)} new viewers; reserved/capacity in Mbit/s: {describe_gateway_loads(cluster)}")
    with ThreadPoolExecutor(16) as pool:
        failures = [response for response in pool.map(continue_playback, paused_playbacks) if response[0] != 200]
exit_with_result(
    not failures,
    "a segment for each of 16 paused viewers",
    f"{len(failures)} refused for 8 s" + (f": {format_response(*failures[0])}" if failures else ""),
)
