"""Revoking a link that neither started a stream nor resumed it last ends the playback of another link.

A backend admits a stream without a link. The customer resumes it through one link, and later through a second. The
first link is then revoked.
Expected: the second link's playback continues, since a link covers only what it started or resumed last.
--control: a third link starts the stream.
"""
import time

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result
from streams_support import LinkPlayback, call_required_api, look_up_stream, sign_link

with LocalCluster("--spares", 0) as cluster:
    claims = {"title": "film", "account": "customer"}
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 30, 0.2, 1))
    if IS_CONTROL:
        stream_id = LinkPlayback(cluster, sign_link(cluster, **claims)).stream_id
    else:
        stream_id = call_required_api(cluster, "POST", "/v1/streams", claims)["stream_id"]
    earlier_link, later_link = sign_link(cluster, **claims), sign_link(cluster, **claims)
    LinkPlayback(cluster, earlier_link, stream_id=stream_id).report_position(5, "stopped")
    playback = LinkPlayback(cluster, later_link, stream_id=stream_id)
    playback.report_position(5, "playing")
    call_required_api(cluster, "DELETE", "/v1/urls/" + earlier_link["link_id"])
    time.sleep(1)
    actual = look_up_stream(cluster, stream_id)["state"], playback.fetch_file("0/0/3.m4s")[0]
exit_with_result(actual == ("playing", 200), "state=playing and HTTP 200", f"state={actual[0]} and HTTP {actual[1]}")
