"""Common code of the cases of connectors: a mock of Amazon S3, and nginx with the shipped configurations."""

import getpass
import http.server
import os
import re
import signal
import socket
import subprocess
import threading
from pathlib import Path
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import LocalCluster, check_setup, wait_until
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.http_requests import format_response, send_request

ACCESS_KEY_ID, SECRET_ACCESS_KEY, SESSION_TOKEN = "dummy-key", "dummy/secret+key", "dummy/token+" * 100 + "="
BUCKET, REGION = "films", "eu-west-1"
LOCATION = f"s3://{BUCKET}/back up/é+1"
XML_DECLARATION = '<?xml version="1.0" encoding="UTF-8"?>\n'
LIST_PAGE_SIZE = 2
CDN_SECRET = "0123456789abcdef0123456789abcdef"

for variable_name in [name for name in os.environ if name.lower().endswith("_proxy") or name.startswith("AWS_")]:
    del os.environ[variable_name]


def create_cluster(*options):
    return LocalCluster("--group-size", 3, "--spares", 0, *options)


class QuietServer(http.server.ThreadingHTTPServer):
    """Serves `handler_class` on a free loopback port, in a daemon thread."""

    request_queue_size = 128

    def __init__(self, handler_class):
        super().__init__(("127.0.0.1", 0), handler_class)
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Ignores connections that the client has closed."""


class QuietHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def send_body(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in {**dict(headers), "Content-Length": len(body)}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)


def list_gateway_addresses(cluster):
    return [cluster.read_config(f"gateway-{index}")["listen"] for index in range(2)]


class Nginx:
    """A context manager for nginx with packaging/`file_name`, in front of `gateway_addresses`."""

    def __init__(self, cluster, file_name, gateway_addresses, scheme="http", http_directives=""):
        self.directory = cluster.directory / "edge"
        self.directory.mkdir()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        values = dict(zip(("gateway_0", "gateway_1"), gateway_addresses), listen=self.address, scheme=scheme)
        values |= {"directory": str(self.directory), "cache_size": "1g", "cdn_secret": CDN_SECRET}
        config = re.sub(r"@(\w+)@", lambda match: values.get(match[1], ""), Path("packaging", file_name).read_text())
        # nginx changes the owner of these directories, whose defaults belong to the machine's own nginx.
        for kind in ("proxy", "client_body", "fastcgi", "uwsgi", "scgi"):
            if f"{kind}_temp_path" not in config:
                http_directives += f"\n{kind}_temp_path {self.directory}/{kind};"
        (self.directory / "nginx.conf").write_text(config.replace("\nhttp {", "\nhttp {\n" + http_directives, 1))
        self.process = None

    def __enter__(self):
        check_setup(self.start_process(), f"nginx has exited: {self.read_last_error()}")
        return self

    def __exit__(self, *_):
        self.stop_process(signal.SIGTERM)

    def start_process(self):
        """Returns whether nginx is running and answers a request."""
        command = ["/usr/sbin/nginx", "-p", self.directory, "-e", "nginx.log", "-c", "nginx.conf"]
        command += ["-g", f"user {getpass.getuser()};"]
        self.process = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        wait_until(
            lambda: self.process.poll() is not None or send_request(self.address, "GET", "/cdn", timeout_s=1)[0],
            15,
            "nginx",
        )
        return self.process.poll() is None

    def stop_process(self, signal_number):
        """Sends `signal_number` to the master process and its workers."""
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal_number)
            self.process.wait()

    def read_last_error(self, pattern=r"\[(?:error|emerg)\] \S+ (?:\*\d+ )?([^,\n]*)"):
        errors = re.findall(pattern, (self.directory / "nginx.log").read_text())
        return errors[-1].replace(f"{self.directory}/", "") if errors else ""


def open_cdn_playback(cluster, address):
    """Starts a playback of the title "film" through `address`, and returns the paths of its video segments."""
    status, content = cluster.call_api("POST", "/v1/urls", {"title": "film", "cdn": True})
    check_setup(status == 200, f"CDN link: {format_response(status, content)}")
    status, playback = send_request(address, "POST", content["link_path"] + "playbacks", {})
    check_setup(status == 200, f"playback: {format_response(status, playback)}")
    paths = [urljoin(content["link_path"], playback["url"]) + "master.m3u8"]
    for _ in range(2):
        status, playlist = send_request(address, "GET", paths[0])
        check_setup(status == 200, f"playlist: {format_response(status, playlist)}")
        paths = [urljoin(paths[0], uri) for uri in parse_playlist_uris(playlist)]
    return paths
