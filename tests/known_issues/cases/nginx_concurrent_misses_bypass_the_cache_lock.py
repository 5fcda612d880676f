"""If a gateway delays a segment for over 5 s, nginx sends every waiting viewer's request to the gateways.

Promise (cdn-nginx.conf, docs/cdn.md): "Concurrent misses share one request". Misses beyond the origin reservation
wait, and "a healthy gateway may delay a segment for 25 s".
Trigger: 20 playbacks request one uncached segment, and a relay before each gateway delays segments for 8 s. The
defaults of proxy_cache_lock_timeout and proxy_cache_lock_age are 5 s.
Expected: the gateways get one request for the segment. --control: the delay is 3 s.
"""

import http.client
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.interfaces_support import (
    Nginx,
    QuietHandler,
    QuietServer,
    create_cluster,
    list_gateway_addresses,
    open_cdn_playback,
)
from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.support.http_requests import send_request

VIEWER_COUNT = 20
DELAY_S = 3 if IS_CONTROL else 8
segment_requests = []


class DelayingRelay(QuietHandler):
    def relay_request(self):
        if self.path.endswith(".m4s"):
            segment_requests.append(self.path)
            time.sleep(DELAY_S)
        connection = http.client.HTTPConnection(self.server.gateway_address, timeout=30)
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        connection.request(self.command, self.path, body or None, dict(self.headers))
        response = connection.getresponse()
        headers = [
            (name, value) for name, value in response.getheaders() if name.lower() not in ("content-length", "date")
        ]
        self.send_body(response.status, response.read(), headers)
        connection.close()

    do_GET = do_POST = do_OPTIONS = relay_request


with create_cluster("--gateways", 2) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.mp4", 20, 1, 1))
    relays = [QuietServer(DelayingRelay) for _ in range(2)]
    for relay, address in zip(relays, list_gateway_addresses(cluster)):
        relay.gateway_address = address
    with Nginx(cluster, "cdn-nginx.conf", [relay.address for relay in relays]) as nginx:
        paths = [open_cdn_playback(cluster, nginx.address)[1] for _ in range(VIEWER_COUNT)]
        with ThreadPoolExecutor(VIEWER_COUNT) as executor:
            statuses = set(executor.map(lambda path: send_request(nginx.address, "GET", path, timeout_s=40)[0], paths))
check_setup(statuses == {200}, f"statuses={statuses}")
exit_with_result(len(segment_requests) == 1, f"1 origin request for {VIEWER_COUNT} viewers", len(segment_requests))
