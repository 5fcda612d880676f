"""After `ingest --replace`, the gateway refuses to resume a stream that was paused or stopped at 31 s.

Expected: each resume returns a playback of either version with position_s from 28 to 31, and its segment arrives.
--control: the title is not replaced.
"""
import time
from urllib.parse import urljoin

from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, send_request

failures = []
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_two_renditions("film", 60)
    stream_ids = {state: Playback(cluster, "film").report_position(31, state) for state in ("paused", "stopped")}
    if not IS_CONTROL:
        cluster.ingest_two_renditions("film", 60, "--replace", seed=2)
    time.sleep(1)
    address, link_path = cluster.gateway_address, cluster.sign_link("film")
    for state, stream_id in stream_ids.items():
        status, content = send_request(address, "POST", link_path + "playbacks", {"stream_id": stream_id})
        if status == 200:
            if not 28 <= content["position_s"] <= 31:
                failures.append(f"{state}: position_s={content['position_s']}")
            status, content = send_request(address, "GET", urljoin(link_path, content["url"]) + "0/0/15.m4s")
        if status != 200:
            failures.append(f"{state}: {format_response(status, content)}")
exit_with_result(not failures, "HTTP 200 and position_s from 28 to 31", ", ".join(failures) or "both for each stream")
