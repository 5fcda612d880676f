"""A revoked playback must get 403 for every file, also if two nodes were down for 7 s while its player was paused.

--control: no node is stopped.
"""
import time

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 1, 1))
    playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film", account="customer"))
    playback.fetch_required_file("0/0/0.m4s")
    playback.report_position(1, "paused")
    time.sleep(3)
    stopped_nodes = [] if IS_CONTROL else cluster.list_group_nodes(0)[:2]
    cluster.kill_processes(*stopped_nodes)
    time.sleep(7)
    cluster.start_processes(*stopped_nodes)
    cluster.wait_for_redundancy(1)
    time.sleep(5)
    status, content = cluster.call_api("DELETE", "/v1/accounts/customer/streams")
    check_setup(status == 200 and len(content["streams"]) == 1, f"revocation: {status} {content}")
    time.sleep(5)
    statuses = {
        uri: playback.fetch_file(uri)[0]
        for uri in ("master.m3u8", "0/0/init.mp4", "0/0/1.m4s", "0/0/2.m4s", "0/1/2.m4s")
    }
exit_with_result(set(statuses.values()) == {403}, "HTTP 403 for each file 5 s after the revocation", statuses)
