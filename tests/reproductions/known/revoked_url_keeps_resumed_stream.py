"""A playback that resumed an earlier stream through a URL keeps playing after that URL is revoked.

Expected: the playback gets no segment 5 s after the revocation.
--control: the URL starts a new stream.
"""
import time

from known_support import LinkPlayback, call_required_api
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, format_response

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 60, 0.2, 1))
    links = [call_required_api(cluster, "POST", "/v1/urls", {"title": "film", "account": "customer"}) for _ in range(2)]
    stream_id = LinkPlayback(cluster, links[0]).report_position(1, "stopped")
    playback = LinkPlayback(cluster, links[1], **({} if IS_CONTROL else {"stream_id": stream_id}))
    check_setup(playback.can_fetch_segment(0), f"no segment before the revocation; status={playback.status}")
    call_required_api(cluster, "DELETE", f"/v1/urls/{links[1]['link_id']}")
    time.sleep(5)
    response = playback.fetch_file("0/0/20.m4s")
exit_with_result(response[0] == 403, "HTTP 403 for a segment", format_response(*response))
