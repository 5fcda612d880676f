"""The shipped edge configurations in front of origins that fail inside a response."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from tests.support.cdn import run_edge, send_edge_request

SEGMENT = bytes(range(256)) * 4096
PATH = f"/cdn/1.token/{'0' * 32}/t0.m4s"


@contextlib.contextmanager
def run_origin(first_fill: threading.Lock, is_silent: bool) -> Iterator[str]:
    """Yields the URL of an origin. The response that acquires `first_fill` has only half of its body, after which the
    origin closes the connection or, with `is_silent`, waits for the edge to close it."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            is_segment = self.path.endswith(".m4s")
            self.send_response(204 if self.path.startswith("/cdn-authorizations/") else 200)
            self.send_header("Cache-Control", "public, max-age=31536000, immutable" if is_segment else "max-age=8")
            self.send_header("Content-Length", str(len(SEGMENT) if is_segment else 0))
            self.end_headers()
            if is_segment and first_fill.acquire(blocking=False):
                self.wfile.write(SEGMENT[: len(SEGMENT) // 2])
                self.rfile.read(1 if is_silent else 0)
            elif is_segment:
                self.wfile.write(SEGMENT)

        def do_OPTIONS(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server, ThreadPoolExecutor(1) as executor:
        executor.submit(server.serve_forever)
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_edge_with_failing_fill(kind: str, is_silent: bool = False) -> Iterator[str]:
    first_fill = threading.Lock()
    with (
        run_origin(first_fill, is_silent) as first_url,
        run_origin(first_fill, is_silent) as second_url,
        run_edge(kind, [first_url, second_url]) as address,
    ):
        yield address
    assert first_fill.locked()


def test_nginx_neither_completes_nor_stores_a_truncated_fill() -> None:
    with run_edge_with_failing_fill("nginx") as address:
        responses = [send_edge_request(address, PATH) for _ in range(2)]
    assert [(response.status, response.body) for response in responses] == [(0, b""), (200, SEGMENT)]


@pytest.mark.parametrize("is_silent", [False, True], ids=["closed", "silent"])
def test_varnish_repeats_a_truncated_fill(is_silent: bool) -> None:
    with run_edge_with_failing_fill("varnish", is_silent) as address, ThreadPoolExecutor(4) as executor:
        responses = list(executor.map(send_edge_request, [address] * 4, [PATH] * 4))
    assert [(response.status, response.body) for response in responses] == [(200, SEGMENT)] * 4
