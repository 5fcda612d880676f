"""A gateway does not notice a takeover while its player is not downloading, so it then also misses a revocation.

A player fetches a segment from gateway-0, requests nothing for 5 s, and continues on gateway-1. The stream is revoked.
Expected: gateway-0 frees its reservation after the takeover, and answers 403 to every request after the revocation.
--control: the player stays on gateway-0.
"""
import time

from gateway_support import LinkPlayback, get_metric, list_gateway_addresses, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--group-size", 3, "--spares", 0, "--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.7, 1))
    addresses = list_gateway_addresses(cluster, 2)
    playback = LinkPlayback(addresses[0], sign_link(cluster, title="film"))
    playback.fetch_required_file("0/0/0.m4s")
    time.sleep(5)
    playback.address = addresses[0 if IS_CONTROL else 1]
    playback.fetch_required_file("0/0/1.m4s")
    time.sleep(3)
    check_setup(cluster.call_api("DELETE", f"/v1/streams/{playback.stream_id}")[0] == 200, "revocation")
    time.sleep(20)
    reserved_rate = get_metric(cluster.read_config("gateway-0")["metrics_listen"], "gateway_reserved_bits_per_second")
    playback.address = addresses[0]
    statuses = {uri: playback.fetch_file(uri)[0] for uri in ("master.m3u8", "0/0/init.mp4", "0/0/3.m4s")}
exit_with_result(
    reserved_rate == 0 and set(statuses.values()) == {403},
    "reserved_bits_per_second=0 and HTTP 403 on gateway-0, 20 s after the revocation",
    f"reserved_bits_per_second={reserved_rate:.0f} and {statuses}",
)
