"""After a gateway's restart, playbacks that have stopped keep its capacity, so the idle cluster refuses every viewer.

Trigger: the only gateway, of 100 Mbit/s, is filled with viewers of 4 Mbit/s, who pause. It is stopped with SIGTERM
and started again (not with --control). Each viewer then leaves: its report `stopped` is acknowledged.
With --resume, each first resumes by `stream_id`, as a reloaded page does, and plays for 3 s.
With --playing, the viewers do not pause. `--wait SECONDS` sets the time for which new viewers retry.
Expected: once the cluster has no admitted viewer, at least half as many new viewers are admitted within 20 s.
"""

import signal
import sys
import time
from pathlib import Path
from urllib.parse import urljoin

from tests.known_issues.support.control_support import ControlCluster, GatewayPlayback, describe_gateway_loads
from tests.known_issues.support.local_cluster import (
    IS_CONTROL,
    check_setup,
    exit_with_result,
    format_response,
    log_message,
)
from tests.known_issues.support.local_cluster import send_request, wait_until

STATE = "playing" if "--playing" in sys.argv else "paused"
WAIT_S = int(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 20


def start_viewers(state):
    """Returns the admitted playbacks and the response of the first refusal."""
    playbacks = []
    while (playback := GatewayPlayback(cluster.gateway_address, cluster.sign_url("film"))).path:
        check_setup(playback.send_report(state, 2)[0] == 200, f"report of state={state}")
        playbacks.append(playback)
    return playbacks, playback.response


options = ("--group-size", 5, "--spares", 0, "--link-mbit", 10000, "--set", "gateway.link_mbit=100")
with ControlCluster(*options) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 4, 1))
    first_playbacks, _ = start_viewers(STATE)
    check_setup(len(first_playbacks) >= 15, f"only {len(first_playbacks)} playbacks were admitted")
    time.sleep(4)
    if not IS_CONTROL:
        process_directory = Path(f"/proc/{cluster.get_process_id('gateway-0')}/fd")
        cluster.signal_process("gateway-0", signal.SIGTERM)
        wait_until(lambda: not list(process_directory.glob("*")), 30, "the gateway's exit")
        cluster.start_processes("gateway-0")
        time.sleep(4)
    if "--resume" in sys.argv:
        for playback in first_playbacks:
            link_path, request = cluster.sign_url("film")["link_path"], {"stream_id": playback.response[1]["stream_id"]}
            status, content = send_request(cluster.gateway_address, "POST", link_path + "playbacks", request)
            check_setup(status == 200, f"resume: {format_response(status, content)}")
            playback.path = urljoin(link_path, content["url"])
            check_setup(playback.send_report("playing", 2)[0] == playback.fetch_segment(1)[0] == 200, "a segment")
        time.sleep(3)
        log_message(f"all viewers have resumed; Mbit/s: {describe_gateway_loads(cluster)}")
    for playback in first_playbacks:
        wait_until(lambda: playback.send_report("stopped", 2)[0] == 200, 15, "an acknowledged stop")
    wait_until(lambda: cluster.count_reservations() == 0, 15, "no admitted viewers")
    log_message(f"all {len(first_playbacks)} viewers have stopped; Mbit/s: {describe_gateway_loads(cluster)}")
    new_count, end_time = 0, time.monotonic() + WAIT_S
    while new_count < len(first_playbacks) / 2 and time.monotonic() < end_time:
        time.sleep(2)
        playbacks, refusal = start_viewers("playing")
        new_count += len(playbacks)
exit_with_result(
    new_count >= len(first_playbacks) / 2,
    f"about {len(first_playbacks)} new viewers in an idle cluster",
    f"{new_count} within {WAIT_S} s; then {format_response(*refusal)}",
)
