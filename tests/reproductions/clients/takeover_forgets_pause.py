"""A paused playback must keep its reservation for 30 minutes, also if it fetches a playlist after a gateway restart.

A player does that when the viewer chooses another subtitle or audio track during the pause.
--control: the player fetches nothing after the restart.
"""
import time

from gateway_support import LinkPlayback, get_stream, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, send_request, wait_until

with LocalCluster("--link-mbit", 30, "--set", 'headend.catalog.mirrors="off"') as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1.2, 1))
    cluster.ingest_title("filler", cluster.generate_film("filler.mp4", 120, 0.3, 2))
    playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film"))
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    time.sleep(2)
    cluster.kill_processes("gateway-0")
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, 10, "gateway")
    if not IS_CONTROL:
        playback.fetch_required_file("0/1/playlist.m3u8")
    time.sleep(38)
    state = get_stream(cluster, playback.stream_id)["state"]
    cluster.fill_group("filler", 120)
    status, content = playback.fetch_file("0/0/1.m4s")
exit_with_result(
    state == "paused" and status == 200,
    "state=paused 40 s into the pause, and HTTP 200 for the unpause",
    f"state={state}, {format_response(status, content)}",
)
