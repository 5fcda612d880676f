"""A full gateway refuses an admitted viewer's resume if the backend has signed a new link for it.

Promise: a reconnect within 30 s is never refused, and "a resume can be refused only if the reservation has ended".
Trigger: no fault. Playbacks of 25 and 2 Mbit/s fill one gateway with link_mbit=1000, and pause. Twelve of the
former reload their page, one at a time: the backend signs a new link, without an account, and the page resumes its
stream. The control resumes through the first link.
Expected: each resume gets 200, at the latest in its third attempt.
"""

import os
import time

from tests.known_issues.support.edge_support import LinkPlayback, describe_response, get_stream, send_http, sign_link
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)


def fill_gateway(cluster, title):
    """Returns (link_path, stream_id) of each playback that was admitted before the gateway's first refusal."""
    viewers = []
    while True:
        link_path = sign_link(cluster, title=title)
        try:
            playback = LinkPlayback(cluster.gateway_address, link_path)
        except RuntimeError as error:
            check_setup("resource_exhausted" in str(error), error)
            if "resource=gateway_link" in str(error):
                return viewers
            time.sleep(1)  # The group or the host is busy.
            continue
        check_setup(playback.send_report(3, "paused").status == 200, "the pause was refused")
        viewers.append((link_path, playback.stream_id))


check_setup(len(os.sched_getaffinity(0)) >= 2, "the gateway needs two cores for two worker threads")
with LocalCluster("--group-size", 4, "--spares", 0, "--link-mbit", 10000, "--set", "gateway.link_mbit=1000") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 8, 25, 1))
    cluster.ingest_title("series", cluster.generate_film("series.mp4", 8, 2, 2))
    address = cluster.gateway_address
    time.sleep(2)
    viewers = fill_gateway(cluster, "film")
    log_message(f"the gateway is full with {len(viewers)} + {len(fill_gateway(cluster, 'series'))} playbacks")
    refusal_count = 0
    for link_path, stream_id in viewers[:12]:
        if not IS_CONTROL:
            link_path = sign_link(cluster, title="film")
        for _ in range(3):
            response = send_http(address, link_path + "playbacks", "POST", body={"stream_id": stream_id})
            if response.status == 200:
                break
            time.sleep(0.7)
        log_message(stream_id, get_stream(cluster, stream_id)["state"], describe_response(response))
        refusal_count += response.status != 200
    exit_with_result(refusal_count == 0, "no refused resume of an admitted stream", f"{refusal_count} of 12 refused")
