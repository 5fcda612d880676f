"""Each gateway admits all the capacity that is left of the whole cluster, so a crowd takes the reserve for a loss.

Promise: "several gateways admit only what fits without the largest";
Trigger: 2 gateways of 100 Mbit/s. 8 viewers of 4 Mbit/s start one by one, and then 24 within a second, at both
gateways in turn (0.8 a second with --control). Gateway 0 is killed, and each admitted player asks gateway 1 for a
segment.
Expected: every admitted player gets its segment within 8 s.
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
    playback.address = addresses[1]
    wait_until(lambda: playback.fetch_segment(1)[0] == 200, 8, interval_s=1)
    return playback.fetch_segment(1)


options = ("--group-size", 5, "--spares", 0, "--gateways", 2, "--link-mbit", 10000, "--set", "gateway.link_mbit=100")
with ControlCluster(*options) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 4, 1))
    addresses = [cluster.get_gateway_address(index) for index in range(2)]
    links = [cluster.sign_url("film") for _ in range(32)]
    wait_for_gateways(cluster, 2)
    playbacks = []
    for index, link in enumerate(links):
        playbacks.append(GatewayPlayback(addresses[index % 2], link))
        time.sleep(1.25 if IS_CONTROL or index < 8 else 0.02)
        if playbacks[-1].path:
            check_setup(playbacks[-1].send_report("playing")[0] == 200, "report")
    playbacks = [playback for playback in playbacks if playback.path]
    check_setup(len(playbacks) >= 15, f"only {len(playbacks)} playbacks were admitted")
    time.sleep(2)
    log_message(f"{len(playbacks)} playbacks; reserved/capacity in Mbit/s: {describe_gateway_loads(cluster)}")
    cluster.kill_processes("gateway-0")
    with ThreadPoolExecutor(32) as pool:
        failures = [response for response in pool.map(continue_playback, playbacks) if response[0] != 200]
exit_with_result(
    not failures,
    f"a segment for each of {len(playbacks)} admitted players",
    f"{len(failures)} refused for 8 s" + (f": {format_response(*failures[0])}" if failures else ""),
)
