"""After a drain, the resume of a stopped playback fails with HTTP 409, because its new reservation is released.

A rebalance has put the two renditions in two groups. After 200 playbacks have stopped, the group of the high rendition
is drained. Each stream is then resumed once on the gateway. No process fails.
Expected: every resume succeeds.
--control: no group is drained.
"""
import time
from urllib.parse import urljoin

from history_support import ingest_split_title
from local_cluster import IS_CONTROL, LocalCluster, Playback, exit_with_result, format_response, send_request

with LocalCluster("--groups", 2, "--headends", 2, "--spares", 0) as cluster:
    _, high_group = ingest_split_title(cluster, "film")
    stream_ids, errors = [Playback(cluster, "film").report_position(11, "stopped") for _ in range(200)], []
    if not IS_CONTROL:
        cluster.run_cli("groups", "drain", high_group, "--wait", check=True)
    time.sleep(2)
    for stream_id in stream_ids:
        time.sleep(0.2)
        path = cluster.sign_link("film") + "playbacks"
        response = send_request(cluster.gateway_address, "POST", path, {"stream_id": stream_id})
        if response[0] == 200:
            report = {"position_s": 11, "state": "stopped"}
            send_request(cluster.gateway_address, "POST", urljoin(path, response[1]["url"]) + "position", report)
        elif response[0] != 503:
            errors.append(format_response(*response))
exit_with_result(not errors, "0 of 200 resumes fail", f"{len(errors)} failed {errors[:1]}")
