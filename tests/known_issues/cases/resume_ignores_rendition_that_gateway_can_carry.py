"""A gateway with room for the low rendition admits new viewers, but refuses every resume of a stopped stream.

Promises (docs/players.md, "Adaptive bitrate"): "A playback reserves the highest rendition for which
there is capacity", and no one is refused while there is capacity.
Trigger: no fault. Three playbacks of 5 Mbit/s leave a gateway with link_mbit=20 room for the rendition of 0.5
Mbit/s only. A fourth is admitted with that rendition, stops, and is resumed. The control starts a new playback
instead.
Expected: the resume gets 200. The refused resume also takes effect: it fences the previous viewer, and reserves the
high rendition in the group.
"""

import time

from tests.known_issues.support.edge_support import LinkPlayback, describe_response, get_stream, send_http, sign_link
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)

with LocalCluster("--group-size", 4, "--spares", 0, "--set", "gateway.link_mbit=20") as cluster:
    high_film, low_film = cluster.generate_film("high.mp4", 10, 5, 1), cluster.generate_film("low.mp4", 10, 0.5, 1)
    cluster.ingest_title("film", high_film, low_film)
    time.sleep(2)
    for _ in range(3):
        LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film")).send_report(3, "paused")
    link_path = sign_link(cluster, title="film", account="alice")
    playback = LinkPlayback(cluster.gateway_address, link_path)
    check_setup(len(playback.list_playlists()[0]) == 1, "the fourth playback has the high rendition")
    check_setup(playback.send_report(5, "stopped").status == 200, "the stop was refused")
    time.sleep(2)
    statuses = []
    for _ in range(3):
        body = {} if IS_CONTROL else {"stream_id": playback.stream_id}
        response = send_http(cluster.gateway_address, link_path + "playbacks", "POST", body=body)
        stream = get_stream(cluster, playback.stream_id)
        log_message(describe_response(response), {key: stream[key] for key in ("state", "rendition", "viewer_epoch")})
        statuses.append(response.status)
        time.sleep(1)
    exit_with_result(set(statuses) == {200}, "status 200 with the low rendition", f"statuses={statuses}")
