"""A CMCD position is frozen after a change to a gateway with an earlier clock, and is later than the playhead after a
seek.

Promise: a CMCD position is at most the playhead.
Trigger: gateway-0's clock is 2 min ahead. A CMCD player plays at 500 s there, the gateway dies, and the player
continues at gateway-1, seeks back to 20 s and plays for 10 s.
Expected: a resume starts at 30 s or earlier. In the control, the clocks agree.
"""

import time

from tests.known_issues.support.accounts_support import AccountCluster, WallClock
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, format_response


def play_segments(playback, uris):
    for index, uri in enumerate(uris):
        response = playback.fetch_file(f"{uri}?CMCD=bl%3D{min(2 * index, 4) * 1000}")
        check_setup(response[0] == 200, f"segment: {format_response(*response)}")
        time.sleep(2 if index >= 2 else 0)


with AccountCluster("--groups", 1, "--group-size", 5, "--spares", 0, "--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 600, 0.05, 1))
    WallClock(cluster, "gateway", 0 if IS_CONTROL else 120).restart_processes("gateway-0")
    time.sleep(2)
    addresses = [cluster.read_config(f"gateway-{index}")["listen"] for index in range(2)]
    cluster.gateway_address = addresses[0]
    link = cluster.sign_url("film", account="customer")
    playback = cluster.start_playback(link)
    segment_uris = playback.list_segment_uris()
    play_segments(playback, segment_uris[250:255])
    cluster.kill_processes("gateway-0")
    cluster.gateway_address = playback.address = addresses[1]
    play_segments(playback, segment_uris[255:258])
    play_segments(playback, segment_uris[10:17])
    position_s = cluster.start_playback(link, stream_id=playback.stream_id).position_s
    exit_with_result(position_s <= 30, "a resume at 30 s or earlier", f"{position_s:.1f} s")
