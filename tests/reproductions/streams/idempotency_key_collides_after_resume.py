"""An identical admission gets 409 "idempotency_key collides" once its stream has been resumed on the gateway.

Expected: the repetition returns the same stream_id.
--control: the stream is resumed through the head-end's API instead.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response
from streams_support import LinkPlayback, call_required_api, sign_link

REQUEST = {"title": "film", "account": "customer", "idempotency_key": "order-4711", "has_prefix_xor": True}
with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 0.2, 1))
    stream_id = call_required_api(cluster, "POST", "/v1/streams", REQUEST)["stream_id"]
    if IS_CONTROL:
        call_required_api(cluster, "POST", f"/v1/streams/{stream_id}/resume")
    else:
        link = sign_link(cluster, title="film", account="customer")
        LinkPlayback(cluster, link, stream_id=stream_id).report_position(10, "stopped")
    status, content = cluster.call_api("POST", "/v1/streams", REQUEST)
exit_with_result(
    status == 200 and content["stream_id"] == stream_id,
    f"stream_id={stream_id} again",
    f"stream_id={content['stream_id']}" if status == 200 else format_response(status, content),
)
