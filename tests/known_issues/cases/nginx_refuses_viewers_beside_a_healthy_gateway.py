"""For about 10 s after a gateway has failed, nginx does not use it even if the other one is then down.

Promise (docs/players.md, docs/cdn.md): after the loss of a gateway, nginx repeats the request at another, "so
players that never retry play on too".
Trigger: gateway-0 restarts, and gateway-1 stops 1 s after gateway-0 is healthy again. One gateway is healthy at all
times. The defaults of nginx's `server` directive are max_fails=1 and fail_timeout=10s.
Expected: each request for a playback's playlist, through packaging/nginx.conf, gets 200. --control: gateway-1 stops
12 s after gateway-0 is healthy again.
"""

import collections
import time

from tests.known_issues.support.interfaces_support import Nginx, create_cluster, list_gateway_addresses
from tests.known_issues.support.local_cluster import IS_CONTROL, Playback, check_setup, exit_with_result, wait_until
from tests.support.http_requests import send_request

REQUEST_INTERVAL_S = 0.25


def request_playlists(playbacks, duration_s):
    """Returns the statuses of requests for `duration_s`, for each playback in turn."""
    statuses, end_time = [], time.monotonic() + duration_s
    while time.monotonic() < end_time:
        statuses.append(playbacks[len(statuses) % len(playbacks)].fetch_file("master.m3u8")[0])
        time.sleep(REQUEST_INTERVAL_S)
    return statuses


with create_cluster("--gateways", 2) as cluster, Nginx(
    cluster, "nginx.conf", addresses := list_gateway_addresses(cluster)
) as nginx:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.5, 1))
    cluster.gateway_address = nginx.address
    playbacks = [Playback(cluster, "film") for _ in range(16)]
    cluster.kill_processes("gateway-0")
    check_setup({playback.fetch_file("master.m3u8")[0] for playback in playbacks} == {200}, "no failover to gateway-1")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(addresses[0], "GET", playbacks[0].path + "master.m3u8")[0] == 200, 10, "gateway-0")
    check_setup(
        set(request_playlists(playbacks, 12 if IS_CONTROL else 1)) == {200},
        "a request has failed with both gateways up",
    )
    cluster.kill_processes("gateway-1")
    statuses = request_playlists(playbacks, 14)
    error = nginx.read_last_error(r"no live upstreams")
outage_s = REQUEST_INTERVAL_S * sum(status != 200 for status in statuses)
exit_with_result(
    outage_s == 0, "only HTTP 200", f"{dict(collections.Counter(statuses))}, an outage of {outage_s} s {error}"
)
