"""Common code of the reproductions for the gateway, the nodes' unit port and the CDN edges."""

import contextlib
import getpass
import http.client
import json
import re
import socket
import subprocess
import tempfile
from collections import namedtuple
from pathlib import Path
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import check_setup, wait_until
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.http_requests import format_response

CDN_SECRET = "0123456789abcdef0123456789abcdef"
CDN_OPTIONS = ("--gateways", 2, "--set", f'gateway.cdn_secrets=["{CDN_SECRET}"]')
Response = namedtuple("Response", "status headers body")


def send_http(address, path, method="GET", headers=None, body=None, timeout_s=40):
    """Sends `path` unchanged. The status is 0 after a transport error."""
    with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout_s)) as connection:
        try:
            payload = body if isinstance(body, (bytes, type(None))) else json.dumps(body)
            connection.request(method, path, payload, headers or {})
            response = connection.getresponse()
            return Response(response.status, {k.lower(): v for k, v in response.getheaders()}, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Response(0, {}, repr(error).encode())


def describe_response(response):
    if 200 <= response.status < 400:
        return f"HTTP {response.status}"
    return f"HTTP {response.status} {' '.join(response.body[:200].decode(errors='replace').split())}"


def sign_link(cluster, **request):
    """Returns the link_path for the fields `request` of POST /v1/urls."""
    status, content = cluster.call_api("POST", "/v1/urls", request)
    check_setup(status == 200, f"link for {request}: {format_response(status, content)}")
    return content["link_path"]


def get_stream(cluster, stream_id):
    status, content = cluster.call_api("GET", f"/v1/streams/{stream_id}")
    check_setup(status == 200, f"lookup of stream_id={stream_id}: {format_response(status, content)}")
    return content


def list_tracks(cluster, title):
    content = json.loads(cluster.run_cli("tracks", "list", title, "--json", check=True).stdout)
    return content["tracks"] if isinstance(content, dict) else content


class LinkPlayback:
    """A playback of an existing link. URIs are relative to the playback's URL."""

    def __init__(self, address, link_path, **request):
        self.address = address
        response = send_http(address, link_path + "playbacks", "POST", body=request)
        check_setup(response.status == 200, f"playback with {request}: {describe_response(response)}")
        self.info = json.loads(response.body)
        self.stream_id, self.path = self.info["stream_id"], urljoin(link_path, self.info["url"])

    def fetch_file(self, uri, address=None, **options):
        return send_http(address or self.address, urljoin(self.path, uri), **options)

    def fetch_body(self, uri, address=None):
        response = self.fetch_file(uri, address)
        check_setup(response.status == 200, f"uri={uri[-60:]}: {describe_response(response)}")
        return response.body

    def list_playlists(self, address=None):
        """Returns the paths of the video playlists, and those of all other playlists."""
        master = self.fetch_body("master.m3u8", address)
        uris = parse_playlist_uris(master), re.findall(r'URI="([^"]*m3u8)"', master.decode())
        return [[urljoin(self.path, uri) for uri in part] for part in uris]

    def list_segments(self, playlist_path):
        return [urljoin(playlist_path, uri) for uri in parse_playlist_uris(self.fetch_body(playlist_path))]

    def send_report(self, position_s, state="playing", address=None):
        return self.fetch_file("position", address, method="POST", body={"position_s": position_s, "state": state})


@contextlib.contextmanager
def run_proxy(file_name, gateway_addresses):
    """Runs nginx or Varnish with packaging/`file_name` in front of two gateways, and yields its address."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as directory:
        values = {f"gateway_{index}": gateway for index, gateway in enumerate(gateway_addresses)}
        values |= {"listen": address, "scheme": "http", "ssl": "", "tls_settings": ""}
        values |= {"directory": directory, "cache_size": "1g", "cdn_secret": CDN_SECRET}
        path = Path(directory, file_name)
        path.write_text(re.sub(r"@(\w+)@", lambda match: values[match[1]], Path("packaging", file_name).read_text()))
        if file_name.endswith(".conf"):
            command = ["/usr/sbin/nginx", "-p", directory, "-e", "nginx.log", "-c", path]
            command += ["-g", f"user {getpass.getuser()};"]
        else:
            command = ["/usr/sbin/varnishd", "-F", "-j", "none", "-T", "none", "-n", directory, "-a", address]
            command += ["-f", path, "-s", "malloc,256m"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as proxy:
            try:
                wait_until(lambda: send_http(address, "/healthz").status == 200, 60, f"proxy with {file_name}")
                yield address, Path(directory)
            finally:
                proxy.terminate()
