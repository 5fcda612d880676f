"""gateway-0 dies, gateway-1 takes its four playbacks over, and they stop. Later gateway-1 stops too.

Expected: the status counts no stalled viewer, since no viewer exists. --control: gateway-1 keeps running.
"""
import time

from gateway_support import LinkPlayback, list_gateway_addresses
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result

with LocalCluster("--group-size", 3, "--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.5, 1))
    addresses = list_gateway_addresses(cluster, 2)
    playbacks = [LinkPlayback(addresses[0], cluster.sign_link("film")) for _ in range(4)]
    time.sleep(3)
    cluster.kill_processes("gateway-0")
    for playback in playbacks:
        playback.address = addresses[1]
        playback.report_position(2, "playing")
        playback.report_position(2, "stopped")
    time.sleep(7)
    if not IS_CONTROL:
        cluster.kill_processes("gateway-1")
    time.sleep(7)
    status = cluster.get_status()
stalled_count = sum(gateway["stalled_viewers"] for gateway in status["gateways"])
exit_with_result(
    stalled_count == 0,
    "stalled_viewers=0",
    f"stalled_viewers={stalled_count} admitted_viewers={status['groups'][0]['admitted_viewers']}",
)
