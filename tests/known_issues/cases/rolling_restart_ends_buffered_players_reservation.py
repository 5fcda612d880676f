"""Sequential restarts of the gateway and the nodes end the reservation of a player that is playing from its buffer.

Promise (docs/players.md): a player without reports keeps its reservation until 60 s after its fetched video would
have played, also if the gateway dies.
Trigger: such a player fetches 150 s of video. The gateway and then each node restart, one at a time, as in a
rolling restart. The title is then replaced. 45 s later, within its buffer, the player requests its next segment.
Expected: the stream is `playing`, and the segment gets 200. The control restarts only the gateway.
"""

import signal
import time

from tests.known_issues.support.accounts_support import AccountCluster
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, wait_until
from tests.support.http_requests import format_response

with AccountCluster("--groups", 1, "--group-size", 5, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 200, 0.1, 1))
    playback = cluster.start_playback(cluster.sign_url("film", account="customer"))
    segment_uris = playback.list_segment_uris()
    for uri in segment_uris[:75]:
        check_setup(playback.fetch_file(uri)[0] == 200, f"segment {uri}")
    fetch_time = time.monotonic()
    time.sleep(2)
    for name in ["gateway-0", *cluster.list_group_nodes(0) * (not IS_CONTROL)]:
        cluster.signal_process(name, signal.SIGTERM)
        wait_until(lambda: not cluster.get_process_id(name), 20, f"exit of {name}")
        cluster.start_processes(name)
        time.sleep(3)
        cluster.wait_for_redundancy(1)
    cluster.ingest_title("film", cluster.generate_film("new.mp4", 20, 0.1, 2), "--replace")
    time.sleep(45)
    check_setup((elapsed_s := time.monotonic() - fetch_time) < 140, f"elapsed_s={elapsed_s} exceeds the buffer")
    state, response = cluster.get_stream(playback.stream_id)["state"], playback.fetch_file(segment_uris[75])
    exit_with_result(
        state == "playing" and response[0] == 200,
        "a playing stream and HTTP 200",
        f"a {state} stream and {format_response(*response)}, {elapsed_s:.0f} s into a buffer of 150 s",
    )
