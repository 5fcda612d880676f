"""After a gateway restart, max_streams revokes an account's newer stream instead of its oldest.

An account with max_streams=2 plays two streams. The gateway restarts, and the newer playback sends its next request
first. The account then starts a third stream.

Expected: the oldest stream is revoked, and the other two play.
--control: the gateway does not restart.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request, wait_until
from streams_support import LinkPlayback, look_up_stream, sign_link

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    link = sign_link(cluster, title="film", account="customer", max_streams=2)
    playbacks = []
    for _ in range(2):
        playbacks.append(LinkPlayback(cluster, link))
        playbacks[-1].report_position(1, "playing")
        time.sleep(1)
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
        wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, 20, "gateway start")
    for playback in reversed(playbacks):
        playback.report_position(3, "playing")
    playbacks.append(LinkPlayback(cluster, link))
    playbacks[-1].report_position(1, "playing")
    time.sleep(6)
    states = [look_up_stream(cluster, playback.stream_id)["state"] for playback in playbacks]
expected_states = ["revoked", "playing", "playing"]
exit_with_result(states == expected_states, f"states={expected_states} from the oldest stream on", f"states={states}")
