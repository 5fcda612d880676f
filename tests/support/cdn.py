"""Runs the shipped CDN configurations in front of two gateways, and plays through them."""

import contextlib
import getpass
import http.client
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urljoin, urlsplit

from tests.support.gateway_playback import parse_playlist_uris
from tests.support.local_cluster import LocalCluster, Response
from tests.support.polling import wait_until
from tests.support.ports import reserve_loopback_address
from tests.support.programs import REPOSITORY

EDGE_KINDS = ("nginx", "varnish")
SECRET = "0123456789abcdef0123456789abcdef"


def send_edge_request(address: str, path: str, headers: dict[str, str] | None = None, method: str = "GET") -> Response:
    """Sends `path` unchanged. The status is 0 after a transport error."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=40)) as connection:
        try:
            connection.request(method, path, headers=headers or {})
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())
        except (OSError, http.client.HTTPException):
            return Response(0, http.client.HTTPMessage(), b"")


@contextlib.contextmanager
def run_edge(kind: str, gateway_urls: list[str]) -> Iterator[str]:
    """Yields the edge's address."""
    # A Unix socket's path is too short for pytest's directories.
    with reserve_loopback_address() as address, tempfile.TemporaryDirectory() as directory:
        values = {f"gateway_{index}": urlsplit(url).netloc for index, url in enumerate(gateway_urls)}
        values |= {"listen": address, "scheme": urlsplit(gateway_urls[0]).scheme, "ssl": "", "tls_settings": ""}
        values |= {"directory": directory, "cache_size": "1g", "cdn_secret": SECRET}
        path = Path(directory, "cdn-nginx.conf" if kind == "nginx" else "cdn-varnish.vcl")
        template = (REPOSITORY / "packaging" / path.name).read_text()
        path.write_text(re.sub(r"@(\w+)@", lambda match: values[match[1]], template))
        command: list[str | Path]
        if kind == "nginx":
            command = ["/usr/sbin/nginx", "-p", directory, "-e", "stderr", "-c", path]
            command += ["-g", f"user {getpass.getuser()}; error_log stderr;"]
        else:
            command = ["/usr/sbin/varnishd", "-F", "-j", "none", "-T", "none", "-n", directory, "-a", address]
            command += ["-f", path, "-s", "malloc,1g"]
        with subprocess.Popen(command) as edge:
            try:
                wait_until(lambda: send_edge_request(address, "/healthz").status == 200, f"{kind} answers", 60)
                yield address
            finally:
                edge.terminate()


class CdnViewer:
    """An HLS player of a new playback. It plays the first variant and the first audio track."""

    def __init__(self, cluster: LocalCluster, address: str, url: str, **request: object) -> None:
        """`url` is a link's, on any host. `request` is the body of the start."""
        self.cluster, self.address = cluster, address
        link_url = urljoin(f"http://{address}", urlsplit(url).path)
        response = cluster.request("POST", urljoin(link_url, "playbacks"), request, role=None)
        assert response.status == 200, response.body
        self.stream_id, self.position_s = response.json["stream_id"], response.json["position_s"]
        self.path = urlsplit(urljoin(link_url, response.json["url"])).path
        self.token = self.path.split("/")[2]
        master = self.fetch_body(self.path + "master.m3u8")
        uris = [parse_playlist_uris(master)[0], re.findall(r'TYPE=AUDIO.*URI="(.*)"', master.decode())[0]]
        # The paths of each track's init segment and media segments.
        self.video, self.audio = (self._list_files(urljoin(self.path, uri)) for uri in uris)

    def _list_files(self, playlist_path: str) -> list[str]:
        return [
            urljoin(playlist_path, uri) for uri in ["init.mp4", *parse_playlist_uris(self.fetch_body(playlist_path))]
        ]

    def fetch_file(self, path: str) -> Response:
        """Repeats the request after a failure of a server, as a player does."""

        def send_request() -> Response | None:
            response = send_edge_request(self.address, path)
            return response if 0 < response.status < 500 else None

        return wait_until(send_request, f"{path[-50:]} is answered")

    def fetch_body(self, path: str) -> bytes:
        response = self.fetch_file(path)
        assert response.status == 200, response.body
        return response.body

    def report_position(self, position_s: float, state: str = "playing") -> int:
        body = {"position_s": position_s, "state": state}
        return self.cluster.request("POST", f"http://{self.address}{self.path}position", body, role=None).status
