"""HEAD on a signed link reserves capacity, although its response has no playback URL that a client could use.

Expected: a GET after 16 HEAD requests (max_playbacks_per_url) returns 200. HEAD itself may get any response.
--control: no HEAD request is sent.
"""

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, format_response, send_request

REQUEST_COUNT = 0 if IS_CONTROL else 16
with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 4, 0.2, 1))
    path = cluster.sign_link("film") + "master.m3u8"
    for _ in range(REQUEST_COUNT):
        send_request(cluster.gateway_address, "HEAD", path)
    status, content = send_request(cluster.gateway_address, "GET", path)
exit_with_result(status == 200, f"HTTP 200 after {REQUEST_COUNT} HEAD requests", format_response(status, content))
