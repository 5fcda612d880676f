"""After a replacement by a shorter film, the account's listed position is beyond the duration and cannot be admitted.

Trigger: a customer stops at 50 s of a 60 s title, which is then replaced by a cut of 20 s.
Expected: "To continue watching, resume its `stream_id`, or admit a viewer at its `position_s`" works both ways, and
gives a position within the title.
--control: the replacement lasts 58 s.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response
from streams_support import LinkPlayback, list_account, sign_link

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("long.mp4", 60, 0.3, 1))
    link, duration_s = sign_link(cluster, title="film", account="customer"), 58 if IS_CONTROL else 20
    LinkPlayback(cluster, link).report_position(51, "stopped")
    time.sleep(2)
    cluster.ingest_title("film", cluster.generate_film("short.mp4", duration_s, 0.3, 2), "--replace")
    [stream] = list_account(cluster, "customer", "positions")
    response = cluster.call_api("POST", "/v1/streams", {"title": "film", "start_s": stream["position_s"]})
    position_s = LinkPlayback(cluster, link, stream_id=stream["stream_id"]).position_s
exit_with_result(
    response[0] == 200 and position_s <= duration_s + 1,
    f"HTTP 200 and a resume within duration_s={duration_s}",
    f"{format_response(*response)} and position_s={position_s}",
)
