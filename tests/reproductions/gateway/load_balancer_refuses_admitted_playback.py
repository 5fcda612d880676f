"""Behind the documented nginx configuration, one gateway admits a playback that the other, full gateway then refuses.

300 players open links until two gateways of 100 Mbit/s are full; that is done twice. Needs nginx.
Expected: every playback whose start got status 200 also gets its first segment.
--control: each player uses one gateway, without nginx.
"""
import time

from gateway_support import LinkPlayback, list_gateway_addresses, run_load_balancer
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response

responses = []
options = ("--group-size", 3, "--spares", 0, "--gateways", 2, "--set", "gateway.link_mbit=100")
with LocalCluster(*options) as cluster, run_load_balancer(cluster) as nginx_address:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    addresses = list_gateway_addresses(cluster, 2) if IS_CONTROL else [nginx_address] * 2
    for _ in range(2):
        playbacks = []
        for index in range(300):
            link_path = cluster.sign_link("film")
            try:
                playbacks.append(LinkPlayback(addresses[index % 2], link_path))
            except RuntimeError:  # The start was refused.
                continue
            responses.append(playbacks[-1].fetch_file("0/0/0.m4s"))
        for playback in playbacks:
            playback.send_report(0, "stopped")
        time.sleep(2)
failures = [format_response(*response) for response in responses if response[0] != 200]
exit_with_result(
    not failures, f"a segment for {len(responses)} admitted playbacks", f"{len(failures)} failures {failures[:1]}"
)
