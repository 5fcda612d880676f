"""A HEAD request for a stopped playback's map.json admits its stream again.

Promise (docs/players.md "Routes"): "HEAD reserves nothing."
Trigger: a playback reports `stopped`. 3 s later, a client sends HEAD for tracks/TRACK/map.json. The control sends
HEAD for tracks/TRACK/playlist.m3u8 instead.
Expected: the stream stays stopped, and so has no reservation.
"""

import time
from urllib.parse import urljoin

from tests.known_issues.support.edge_support import LinkPlayback, describe_response, get_stream, sign_link
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.5, 1))
    playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film", account="alice"))
    playlist_path = playback.list_playlists()[0][0]
    check_setup(playback.send_report(3, "stopped").status == 200, "the stop was refused")
    time.sleep(3)
    check_setup(get_stream(cluster, playback.stream_id)["state"] == "stopped", "the stream has not stopped")
    response = playback.fetch_file(playlist_path if IS_CONTROL else urljoin(playlist_path, "map.json"), method="HEAD")
    log_message("HEAD:", describe_response(response))
    time.sleep(2)
    state = get_stream(cluster, playback.stream_id)["state"]
    exit_with_result(state == "stopped", "state=stopped after HEAD", f"state={state}")
