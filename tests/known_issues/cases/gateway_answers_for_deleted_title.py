"""A gateway still sends the poster of a deleted title, and answers HEAD for its playlist with 200.

Promise: a deletion applies to new viewers at once. RFC 9110, section 9.3.2: HEAD has the status of GET.
Trigger: a title's `poster_url` is fetched, the title is deleted, and the URL is fetched again 5 s later. --control
does not fetch the poster before the deletion, and sends GET instead of HEAD.
Expected: 404 for both.
"""

import time

from tests.known_issues.support.control_support import ControlCluster, ingest_film_with_poster
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.support.http_requests import send_request


def collect_statuses(cluster, method, path):
    """Each of the gateway's threads has its own cache of posters."""
    return sorted({send_request(cluster.gateway_address, method, path)[0] for _ in range(30)})


with ControlCluster("--group-size", 5, "--spares", 0) as cluster:
    poster_path, link = ingest_film_with_poster(cluster, "film", 10, 0.5)
    check_setup(IS_CONTROL or collect_statuses(cluster, "GET", poster_path) == [200], "first poster")
    cluster.call_required("DELETE", "/v1/titles/film")
    time.sleep(5)
    method = "GET" if IS_CONTROL else "HEAD"
    poster_statuses = collect_statuses(cluster, "GET", poster_path)
    playlist_statuses = collect_statuses(cluster, method, link["link_path"] + "master.m3u8")
exit_with_result(
    poster_statuses == playlist_statuses == [404],
    "404 for the deleted title's poster and playlist",
    f"{poster_statuses} for GET poster, {playlist_statuses} for {method} master.m3u8",
)
