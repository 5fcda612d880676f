"""A keyed admission for rendition 0 gets the grant of a gateway's playback: rendition 1, and adaptive.

A backend admits rendition 0 (0.7 Mbit/s) with an idempotency_key. The customer later resumes that stream on the
gateway, which reserves rendition 1 (2 Mbit/s). While that playback is paused, the backend repeats its request.
Expected: a refusal, or a grant for rendition 0 only.
--control: the playback has stopped before the repetition.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from streams_support import LinkPlayback, call_required_api, sign_link

with LocalCluster("--spares", 0) as cluster:
    cluster.ingest_two_renditions("film", 30)
    request = {"title": "film", "account": "customer", "idempotency_key": "order-4711", "rendition": 0}
    first_grant = call_required_api(cluster, "POST", "/v1/streams", request)
    link = sign_link(cluster, title="film", account="customer")
    for state in ("stopped", "stopped" if IS_CONTROL else "paused"):
        LinkPlayback(cluster, link, stream_id=first_grant["stream_id"]).report_position(11, state)
        time.sleep(1)
    status, grant = cluster.call_api("POST", "/v1/streams", request)
renditions = [entry["rendition"] for entry in grant.get("renditions", [])]
exit_with_result(
    status != 200 or (grant["bits_per_second"] == first_grant["bits_per_second"] and not renditions),
    f"a refusal, or bits_per_second={first_grant['bits_per_second']:.0f} and renditions=[]",
    f"HTTP {status}, bits_per_second={grant.get('bits_per_second', 0):.0f} and renditions={renditions}",
)
