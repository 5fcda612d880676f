"""A revoked URL for the whole catalog still lists titles, including one that was saved after the revocation.

Expected: GET /links/TOKEN/titles gets HTTP 403.
--control: the request starts a playback instead.
"""

from known_support import call_required_api
from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, send_request

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    film = cluster.generate_film("film.mp4", 6, 0.2, 1)
    cluster.ingest_title("earlier", film)
    link = call_required_api(cluster, "POST", "/v1/urls", {"all_titles": True})
    call_required_api(cluster, "DELETE", f"/v1/urls/{link['link_id']}")
    cluster.ingest_title("later", film)
    method, resource, body = ("POST", "playbacks", {"title": "later"}) if IS_CONTROL else ("GET", "titles", None)
    status, content = send_request(cluster.gateway_address, method, link["link_path"] + resource, body)
names = [title["name"] for title in content.get("titles", [])]
exit_with_result(status == 403, "HTTP 403", f"HTTP {status} with titles={names}")
