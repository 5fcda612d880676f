"""After a gateway's restart, a client that fetched only playlists counts toward max_streams for 30 min instead of 30 s.

reconnect_grace_s is 4 instead of 30. An account with max_streams=2 has one viewer. A second client fetches master.m3u8
and exits, and the gateway restarts. 33 s after that request, the account starts a second viewer.
Expected (docs/players.md, "Fetched only playlists: 30 s"): the first viewer plays on.
--control: the gateway does not restart. --terminate: the restart uses SIGTERM.
"""
import signal
import sys
import time
from urllib.parse import urlsplit

from clients_support import LibraryPlayer
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request, sleep_until, wait_until

with LocalCluster("--group-size", 3, "--spares", 0, "--set", "headend.admission.reconnect_grace_s=4") as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 70, 0.2, 1))
    player = LibraryPlayer(cluster)
    player.send_commands("play film customer 2 0")
    player.wait_for_event("unit")

    def fetch_master_playlist():
        url = cluster.run_cli("url", "film", "--account", "customer", "--max-streams", 2, check=True).stdout.strip()
        status, content = send_request(cluster.gateway_address, "GET", urlsplit(url).path)
        check_setup(status == 200, f"master playlist: {status} {content}")

    fetch_master_playlist()
    request_time = time.monotonic()
    time.sleep(2)
    if not IS_CONTROL:
        if "--terminate" in sys.argv:
            cluster.signal_process("gateway-0", signal.SIGTERM)
            wait_until(lambda: not cluster.get_process_id("gateway-0"), 30, "exit of the gateway")
        cluster.kill_processes("gateway-0")
        cluster.start_processes("gateway-0")
    sleep_until(request_time + 33)
    fetch_master_playlist()
    wait_until(lambda: player.list_events("error"), 3)
    errors = [event["message"] for event in player.list_events("error")]
exit_with_result(not errors, "no error", errors)
