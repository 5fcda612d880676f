"""HEAD of a revoked playback's file must get 403, as GET does. --control: the request is a GET."""
import time

from gateway_support import LinkPlayback, sign_link
from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, send_request

with LocalCluster() as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 1, 1))
    playback = LinkPlayback(cluster.gateway_address, sign_link(cluster, title="film"))
    playback.fetch_required_file("0/0/0.m4s")
    check_setup(cluster.call_api("DELETE", f"/v1/streams/{playback.stream_id}")[0] == 200, "revocation")
    time.sleep(2)
    method = "GET" if IS_CONTROL else "HEAD"
    statuses = {
        uri: send_request(playback.address, method, playback.path + uri)[0] for uri in ("master.m3u8", "0/0/1.m4s")
    }
exit_with_result(set(statuses.values()) == {403}, "HTTP 403", statuses)
