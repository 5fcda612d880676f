"""After a head-end's crash during one resume, an account's acknowledged revocation misses the stream's home group.

Trigger: a stopped playback's title has moved to another group. The owner of the stream's home group crashes during a
renewal, after it has asked the other owner for the reservation; a pause of 0.3 s of that owner widens the window. The
account is then revoked with everything healthy. Later the title is in the stream's home group again.
Expected: the stream is revoked, and its playback URL gets HTTP 403.
--control: the head-end crashes after the renewal.
"""
import signal
import time

from history_support import find_distinct_owners
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request, wait_until
from streams_support import LinkPlayback, look_up_stream, sign_link

with LocalCluster("--headends", 2, "--groups", 2, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 40, 0.3, 1))
    [home_group] = cluster.list_replica_groups("film")
    playback = LinkPlayback(cluster, sign_link(cluster, title="film", account="customer"))
    playback.report_position(10, "stopped")
    cluster.run_cli("groups", "drain", home_group, "--wait", check=True)
    cluster.run_cli("groups", "drain", home_group, "--cancel", check=True)
    owners = wait_until(lambda: find_distinct_owners(cluster), 60, "distinct owners")
    request = {"resume_epoch": look_up_stream(cluster, playback.stream_id)["resume_epoch"]}
    address = cluster.headend_addresses[int(owners[home_group][-1])]
    if not IS_CONTROL:
        cluster.signal_process(owners[1 - home_group], signal.SIGSTOP)
    send_request(address, "POST", f"/v1/streams/{playback.stream_id}/renew", request, cluster.token, timeout_s=0.3)
    cluster.kill_processes(owners[home_group])
    cluster.signal_process(owners[1 - home_group], signal.SIGCONT)
    cluster.start_processes(owners[home_group])
    time.sleep(5)
    wait_until(lambda: cluster.call_api("DELETE", "/v1/accounts/customer/streams")[0] == 200, 30, "revocation")
    state = look_up_stream(cluster, playback.stream_id)["state"]
    cluster.run_cli("groups", "drain", 1 - home_group, "--wait", check=True)
    statuses = [playback.fetch_file(f"0/0/{index}.m4s")[0] for index in (8, 12, 16)]
exit_with_result(
    state == "revoked" and statuses == [403] * 3,
    "state=revoked and statuses=[403, 403, 403]",
    f"state={state} and statuses={statuses}",
)
