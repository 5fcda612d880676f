"""Expected: a pause keeps its reservation for 30 min, also through a takeover (promise 5; docs/players.md).

A player reports `paused`, and its gateway restarts. The paused player requests one media playlist, as it does for a
change of track. After 38 s the title is replaced, and the player continues: it must get its next segment.
With --control, the gateway does not restart.
"""
import time

from gateway_support import get_stream
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, wait_until

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("1.mp4", 20, 0.3, 1))
    playback = Playback(cluster, "film")
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    if not IS_CONTROL:
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    wait_until(lambda: playback.fetch_file("0/1/playlist.m3u8")[0] == 200, 10, "playlist")
    time.sleep(3)
    early_state = get_stream(cluster, playback.stream_id)["state"]
    time.sleep(35)
    state = get_stream(cluster, playback.stream_id)["state"]
    cluster.ingest_title("film", cluster.generate_film("2.mp4", 20, 0.3, 2), "--replace")
    response = playback.fetch_file("0/0/1.m4s")
    exit_with_result(
        state == "paused" and response[0] == 200,
        "state=paused and HTTP 200",
        f"state={state} ({early_state} after 3 s) and {format_response(*response)}",
    )
