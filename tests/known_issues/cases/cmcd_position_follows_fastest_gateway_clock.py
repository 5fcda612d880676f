"""After a change of gateways, a CMCD player's seek back is dropped if the previous gateway's clock was ahead.

Promises: a CMCD position is at most the playhead, and a resume never starts later than it.
Trigger: the wall clock of gateway 0 is 20 s ahead. A CMCD player fetches the segment at 200 s there. Gateway 0 is
killed, and the player seeks back to 20 s and plays for 8 s at gateway 1. The control has no clock offset.
Expected: a resume starts at 28 s or earlier.
"""

import time

from tests.known_issues.support.accounts_support import WallClock
from tests.known_issues.support.edge_support import (
    LinkPlayback,
    describe_response,
    get_stream,
    list_gateway_addresses,
    send_http,
    sign_link,
)
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
    wait_until,
)

with LocalCluster("--group-size", 4, "--spares", 0, "--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 240, "-s 64x36 -preset ultrafast"))
    addresses = list_gateway_addresses(cluster, 2)
    WallClock(cluster, "gateway", 0 if IS_CONTROL else 20).restart_processes("gateway-0")
    wait_until(lambda: send_http(addresses[0], "/healthz").status == 200, 10, "gateway 0")
    link_path = sign_link(cluster, title="film", account="alice")
    playback = LinkPlayback(addresses[0], link_path)

    def fetch_segment(index, address, buffer_ms):
        response = playback.fetch_file(f"0/0/{index}.m4s?CMCD=bl%3D{buffer_ms}", address)
        check_setup(response.status == 200, f"segment {index}: {describe_response(response)}")

    fetch_segment(100, addresses[0], 0)
    wait_until(lambda: get_stream(cluster, playback.stream_id)["position_s"] > 190, 5, "the first position")
    cluster.kill_processes("gateway-0")
    fetch_segment(10, addresses[1], 0)
    for index in range(11, 15):
        fetch_segment(index, addresses[1], 2000)
        time.sleep(2)
        log_message("stored position_s:", get_stream(cluster, playback.stream_id)["position_s"])
    position_s = LinkPlayback(addresses[1], link_path, stream_id=playback.stream_id).info["position_s"]
    exit_with_result(position_s <= 28, "a resume at 28 s or earlier", f"position_s={position_s}")
