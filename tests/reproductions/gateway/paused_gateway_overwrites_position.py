"""A gateway that continues after a pause stores a report that has timed out, over later acknowledged reports.

gateway-0 gets SIGSTOP. The player's report of 100 s times out there, and the player closes that connection and
continues on gateway-1. It seeks back to 20 s and stops; both reports are acknowledged. Then gateway-0 gets SIGCONT.
Expected: a resume starts at 18 to 21 s.
--control: gateway-0 is not paused, so it answers the report of 100 s in time.
"""
import signal
import time

from gateway_support import LinkPlayback, get_stream, list_gateway_addresses, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response, log_message

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 120, 0.7, 1))
    addresses, link_path = list_gateway_addresses(cluster, 2), sign_link(cluster, title="film")
    playback = LinkPlayback(addresses[0], link_path)
    playback.fetch_required_file("0/0/49.m4s")
    playback.report_position(99, "playing")
    try:
        if not IS_CONTROL:
            cluster.signal_process("gateway-0", signal.SIGSTOP)
        log_message("report to gateway-0:", format_response(*playback.send_report(100, "paused", timeout_s=2)))
        playback.address = addresses[1]
        playback.report_position(100, "paused")
        playback.fetch_required_file("0/0/10.m4s")
        playback.report_position(20, "playing")
        playback.report_position(21, "stopped")
        time.sleep(1)
        check_setup(get_stream(cluster, playback.stream_id)["position_s"] <= 21, "the seek is not stored")
    finally:
        cluster.signal_process("gateway-0", signal.SIGCONT)
    time.sleep(6)
    stream = get_stream(cluster, playback.stream_id)
    log_message(f"state={stream['state']} position_s={stream['position_s']}")
    position_s = LinkPlayback(addresses[1], link_path, stream_id=playback.stream_id).position_s
exit_with_result(18 <= position_s <= 21, "a resume at 18 to 21 s", f"position_s={position_s}")
