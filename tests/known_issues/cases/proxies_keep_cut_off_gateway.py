"""A gateway that is cut off from all nodes stays healthy, so all three supplied proxy files keep sending it players.

Promise: any gateway serves any playback, the supplied files fail over between gateways, and /healthz is 200 only
when the daemon is ready.
Trigger: a packet filter drops what gateway-0 sends to the nodes and the head-end. The proxies still reach it, and
gateway-1 is healthy. 10 s later, each playback requests a segment, and repeats the request for 60 s. In the
control, the filter also drops gateway-0's packets to the proxies, so that it is silent.
Expected: each playback gets its segment. The script needs root, to give the gateway another group id.
"""

import contextlib
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.edge_support import (
    CDN_OPTIONS,
    LinkPlayback,
    describe_response,
    run_proxy,
    send_http,
    sign_link,
)
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    enter_private_namespaces,
    exit_with_result,
    log_message,
    wait_until,
)
from tests.support.api_calls import list_gateway_addresses

CONFIG_FILE_NAMES = ("nginx.conf", "cdn-nginx.conf", "cdn-varnish.vcl")
PLAYBACK_COUNT = 10
GATEWAY_GROUP_ID = 4242


def fetch_with_retries(playback, segment_path):
    deadline = time.monotonic() + 60
    while (response := playback.fetch_file(segment_path)).status != 200 and time.monotonic() < deadline:
        time.sleep(1)
    return response


enter_private_namespaces()
with LocalCluster("--group-size", 4, "--spares", 0, *CDN_OPTIONS) as cluster, contextlib.ExitStack() as stack:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 2 * PLAYBACK_COUNT, 0.2, 1))
    gateways = list_gateway_addresses(cluster, 2)
    cluster.kill_processes("gateway-0")
    os.setegid(GATEWAY_GROUP_ID)  # The filter recognizes the gateway's sockets by it.
    cluster.start_processes("gateway-0")
    os.setegid(os.getgid())
    wait_until(lambda: send_http(gateways[0], "/healthz").status == 200, 10, "health of gateway-0")
    requests = []
    for name in CONFIG_FILE_NAMES:
        address, _ = stack.enter_context(run_proxy(name, gateways))
        for index in range(PLAYBACK_COUNT):
            playback = LinkPlayback(address, sign_link(cluster, title="film", cdn=name != "nginx.conf"))
            requests.append((name, playback, playback.list_segments(playback.list_playlists()[0][0])[index]))

    port = gateways[0].split(":")[1]
    rules = f"meta skgid {GATEWAY_GROUP_ID} tcp sport != {port} drop;" + (
        f"tcp sport {port} drop;" if IS_CONTROL else ""
    )
    ruleset = f"table inet cut {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
    time.sleep(10)
    log_message("/healthz of gateway-0:", describe_response(send_http(gateways[0], "/healthz", timeout_s=1)))
    with ThreadPoolExecutor(len(requests)) as executor:
        responses = list(executor.map(lambda request: fetch_with_retries(*request[1:]), requests))
    failures = [(request[0], response) for request, response in zip(requests, responses) if response.status != 200]
    if failures:
        log_message(describe_response(failures[0][1]))
    counts = {name: sum(failure[0] == name for failure in failures) for name in CONFIG_FILE_NAMES}
    exit_with_result(
        not failures, "a segment for each playback", f"playbacks without one, of {PLAYBACK_COUNT}: {counts}"
    )
