"""Closing an old tab makes its stream the account's latest, which hides the position of a later stream of the title.

A playback reports 10 s and is then silent until its reservation ends, as on a suspended laptop. A second playback of
the account stops at 80 s. The first then reports `stopped` at 10 s, as the player page does when its tab is closed.
Expected: the account's position of the title is 78 to 80 s.
--control: the first playback sends no further report.
"""
import time

from gateway_support import LinkPlayback, get_stream, sign_link
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.3, 1))
    link_path = sign_link(cluster, title="film", account="customer")
    old_playback = LinkPlayback(cluster.gateway_address, link_path)
    old_playback.report_position(10, "playing")
    wait_until(lambda: get_stream(cluster, old_playback.stream_id)["state"] == "stopped", 90, "expiry", interval_s=1)
    LinkPlayback(cluster.gateway_address, link_path).report_position(80, "stopped")
    time.sleep(1)
    if not IS_CONTROL:
        old_playback.send_report(10, "stopped")
    time.sleep(1)
    [stream] = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
exit_with_result(78 <= stream["position_s"] <= 80, "a position of 78 to 80 s", f"position_s={stream['position_s']}")
