"""After a gateway's restart, a playback gets no audio while its low rendition's group is down.

The audio is listed from the low rendition, and the high one, whose group is healthy, has the same.
Expected: HTTP 200 for an audio segment. --control: only one node of the low rendition's group dies.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, send_request, wait_until
from streams_support import LinkPlayback, ingest_split_title, sign_link

with LocalCluster("--group-size", 3, "--spares", 3) as cluster:
    ingest_split_title(cluster, "film", 20)
    link = sign_link(cluster, title="film")
    playback = LinkPlayback(cluster, link)
    playback.report_position(3, "paused")
    cluster.kill_processes("gateway-0", *cluster.list_group_nodes(1)[: 1 if IS_CONTROL else 2])
    cluster.start_processes("gateway-0")
    wait_until(lambda: send_request(cluster.gateway_address, "GET", "/healthz")[0] == 200, 10, "gateway")
    time.sleep(5)
    response = playback.fetch_file("0/1/2.m4s", timeout_s=30)
exit_with_result(response[0] == 200, "HTTP 200", format_response(*response))
