"""After a head-end's crash during one resume, the acknowledged reports of the earlier playback are dropped.

A playback, which numbers its reports as the player page does, stops at 51 s. Its title moves to another group. The
owner of the stream's home group crashes during a resume, after it has asked the other owner for the reservation; a
pause of 0.3 s of that owner widens the window. The resume gets no response. With everything healthy, the earlier
playback continues, rewinds to 11 s and stops.
Expected: that report is refused, or else a resume starts at 8 to 11 s.
--control: no resume is sent before the crash.
"""
import signal
import time

from history_support import find_distinct_owners
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message, send_request, wait_until
from streams_support import LinkPlayback, call_required_api, sign_link


def send_report(position_s, state, sequence):
    """Returns the HTTP status. 0.2.0 refuses the field `sequence`, so it gets the report without it."""
    report = {"position_s": position_s, "state": state}
    status, _ = send_request(playback.address, "POST", playback.path + "position", report | {"sequence": sequence})
    return playback.send_report(position_s, state)[0] if status == 400 else status


with LocalCluster("--headends", 2, "--groups", 2, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    [home_group] = cluster.list_replica_groups("film")
    playback = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer"))
    check_setup(send_report(51, "stopped", 1) == 200, "the first report failed")
    cluster.run_cli("groups", "drain", home_group, "--wait", check=True)
    owners = wait_until(lambda: find_distinct_owners(cluster), 60, "distinct owners")
    address, path = cluster.headend_addresses[int(owners[home_group][-1])], f"/v1/streams/{playback.stream_id}/resume"
    cluster.signal_process(owners[1 - home_group], signal.SIGSTOP)
    if not IS_CONTROL:
        request = {"is_adaptive": True, "has_separate_audio": True}
        send_request(address, "POST", path, request, cluster.token, timeout_s=0.3)
    cluster.kill_processes(owners[home_group])
    cluster.signal_process(owners[1 - home_group], signal.SIGCONT)
    cluster.start_processes(owners[home_group])
    time.sleep(8)
    statuses = [send_report(11, "playing", 2), playback.fetch_file("0/0/5.m4s")[0], send_report(11, "stopped", 3)]
    log_message(f"seek, segment and stop: statuses={statuses}")
    time.sleep(1)
    start_s = call_required_api(cluster, "POST", path)["start_s"]
exit_with_result(
    statuses[-1] != 200 or 8 <= start_s <= 11,
    "a refused report or start_s from 8 to 11",
    f"HTTP {statuses[-1]} and start_s={start_s}",
)
