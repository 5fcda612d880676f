"""HEAD requests keep a playback's reservation, and count as watched time.

Promises: "HEAD reserves nothing", and a reservation ends 30 s after only playlists were fetched.
Trigger: a playback starts and fetches its playlists. A client then sends one HEAD for each video segment, as a
download manager does to learn the total size. The control omits those.
Expected: 45 s later, the stream is stopped.
"""

import time

from tests.known_issues.support.edge_support import LinkPlayback, get_stream, sign_link
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    LocalCluster,
    check_setup,
    exit_with_result,
    log_message,
)

with LocalCluster("--group-size", 4, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.encode_test_pattern("film.mp4", 120, "-s 64x36 -preset ultrafast"))
    playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film", account="alice"))
    segment_paths = playback.list_segments(playback.list_playlists()[0][0])
    for path in [] if IS_CONTROL else segment_paths:
        check_setup(playback.fetch_file(path, method="HEAD").status == 200, f"HEAD of {path[-20:]}")
    time.sleep(45)
    log_message(cluster.run_cli("viewings", "list", "--account", "alice").stdout)
    state = get_stream(cluster, playback.stream_id)["state"]
    exit_with_result(state == "stopped", "state=stopped 45 s after the last GET", f"state={state}")
