"""Where nodes have no public_url, a nearly full gateway refuses a loader only after its group has admitted it.

Promises: a playback gets the highest rendition for which there is capacity, and a refusal reserves
nothing.
Trigger: no fault. The nodes have no public_url, and three playbacks of 5 Mbit/s leave a gateway with link_mbit=20
room for the rendition of 0.5 Mbit/s only. A viewer starts three times with "delivery": "direct", as the loader and
the web page do. The control asks for "gateway".
Expected: each start gets 200, and the account has one active stream for each.
"""

import re
import time

from tests.known_issues.support.edge_support import LinkPlayback, describe_response, send_http, sign_link
from tests.known_issues.support.local_cluster import IS_CONTROL, LocalCluster, exit_with_result, log_message

with LocalCluster("--group-size", 4, "--spares", 0, "--set", "gateway.link_mbit=20") as cluster:
    node_names = [f"node-{index}" for index in range(4)]
    cluster.kill_processes(*node_names)
    for name in node_names:
        path = cluster.directory / f"config/{name}.toml"
        path.write_text(re.sub(r"^(public_url|unit_listen) *=.*\n", "", path.read_text(), flags=re.MULTILINE))
    cluster.start_processes(*node_names)
    time.sleep(3)
    cluster.wait_for_redundancy(1)
    high_film, low_film = cluster.generate_film("high.mp4", 10, 5, 1), cluster.generate_film("low.mp4", 10, 0.5, 1)
    cluster.ingest_title("film", high_film, low_film)
    for _ in range(3):
        LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film")).send_report(3, "paused")
    link_path = sign_link(cluster, title="film", account="alice")
    statuses = []
    for _ in range(3):
        body = {"delivery": "gateway" if IS_CONTROL else "direct"}
        response = send_http(cluster.gateway_address, link_path + "playbacks", "POST", body=body)
        log_message(describe_response(response))
        statuses.append(response.status)
        time.sleep(1)
    streams = cluster.call_api("GET", "/v1/accounts/alice/streams")[1]["streams"]
    log_message("active streams:", [(stream["state"], stream["rendition"]) for stream in streams])
    exit_with_result(
        set(statuses) == {200} and len(streams) == 3,
        "status 200 with the low rendition, and no stream of a refused start",
        f"statuses={statuses} and {len(streams)} active streams",
    )
