"""Stopped playbacks that request a segment again are not counted against max_playbacks_per_url.

Promise (docs/configuration.md): one signed URL reserves at most max_playbacks_per_url playbacks, "at all gateways
together".
Trigger: no fault, and no concurrency. Three gateways have the limit 2. Six playbacks of one URL start and stop, one
at a time. Each then requests a segment, two at each gateway. The control sends all six requests to one gateway.
With --resume, each is resumed through the link instead; --anonymous signs the URL without an account.
Expected: at most 2 of the streams are active.
"""

import sys
import time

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
)

LIMIT, GATEWAY_COUNT = 2, 3
options = ("--group-size", 4, "--spares", 0, "--gateways", GATEWAY_COUNT)
with LocalCluster(*options, "--set", f"gateway.max_playbacks_per_url={LIMIT}") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.5, 1))
    addresses = list_gateway_addresses(cluster, GATEWAY_COUNT)
    link_path = sign_link(cluster, title="film", **({} if "--anonymous" in sys.argv else {"account": "alice"}))
    playbacks = []
    for _ in range(LIMIT * GATEWAY_COUNT):
        playbacks.append(playback := LinkPlayback(addresses[0], link_path))
        check_setup(playback.send_report(3, "stopped").status == 200, "the stop was refused")
        time.sleep(0.5)
    time.sleep(3)
    for index, playback in enumerate(playbacks):
        address = addresses[0 if IS_CONTROL else index // LIMIT]
        if "--resume" in sys.argv:
            response = send_http(address, link_path + "playbacks", "POST", body={"stream_id": playback.stream_id})
        else:
            response = playback.fetch_file("0/0/1.m4s", address)
        log_message(f"playback {index} at {address}:", describe_response(response))
        time.sleep(1)
    active_count = sum(get_stream(cluster, playback.stream_id)["state"] != "stopped" for playback in playbacks)
    exit_with_result(
        active_count <= LIMIT, f"at most {LIMIT} active streams of the URL", f"active_count={active_count}"
    )
