"""An HTTP server on loopback for the sources and the webhooks of ingests."""

import contextlib
import re
import threading
from collections.abc import Callable, Iterator
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class RangeHandler(BaseHTTPRequestHandler):
    server: "FileServer"
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        content = self.server.content
        status = self.server.choose_status(self.path, first)
        body = {200: content, 206: content[first : last + 1]}.get(status, b"")
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Range", f"bytes {first}-{first + len(body) - 1}/{len(content)}")
        self.send_header("ETag", self.server.choose_tag(first))
        self.send_header("Location", self.server.redirect_url)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self) -> None:
        self.server.posts.append((self.headers, self.rfile.read(int(self.headers["Content-Length"]))))
        self.send_response(self.server.post_statuses.pop(0) if self.server.post_statuses else 200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *arguments: object) -> None:
        pass


class FileServer(ThreadingHTTPServer):
    """Serves `content` at every path. The two functions get the offset of the requested range."""

    request_queue_size = 64

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RangeHandler)
        self.address = f"127.0.0.1:{self.server_port}"
        self.url = f"http://{self.address}"
        self.redirect_url = "/"
        self.posts: list[tuple[Message, bytes]] = []
        self.post_statuses: list[int] = []  # Of the next POST requests; later ones get 200.
        self.content = b""
        self.choose_status: Callable[[str, int], int] = lambda path, offset: 206
        self.choose_tag: Callable[[int], str] = lambda offset: '"1"'


@contextlib.contextmanager
def run_file_server() -> Iterator[FileServer]:
    with FileServer() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
