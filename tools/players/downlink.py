"""A viewer's access link: a TCP proxy whose connections share one adjustable rate."""

import contextlib
import socket
import socketserver
import threading
import time
from typing import Any
from urllib.parse import urlsplit

CHUNK_SIZE = 16384
RECEIVE_BUFFER_SIZE = 131072  # Small, so that the server notices a slow link.
MAX_BURST_S = 0.02


class Downlink(socketserver.ThreadingTCPServer):
    """`url` is `server_url` through the proxy. `rate_mbit` may be changed at any time."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, server_url: str, rate_mbit: float) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.rate_mbit = rate_mbit
        self._upstream = urlsplit(server_url)
        self.url = self._upstream._replace(netloc=f"127.0.0.1:{self.server_address[1]}").geturl()
        self._lock = threading.Lock()
        self._idle_time = 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with socket.socket() as upstream:
            upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE)
            upstream.connect((self._upstream.hostname, self._upstream.port))
            uplink = threading.Thread(target=self._copy_bytes, args=(request, upstream, False), daemon=True)
            uplink.start()
            self._copy_bytes(upstream, request, is_limited=True)
            uplink.join()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
        with contextlib.suppress(OSError):  # Players abort requests by closing their connections.
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(CHUNK_SIZE):
                if is_limited:
                    self._wait_for_transmission(len(chunk))
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _wait_for_transmission(self, byte_count: int) -> None:
        with self._lock:
            now = time.monotonic()
            self._idle_time = max(self._idle_time, now - MAX_BURST_S) + 8 * byte_count / (1e6 * self.rate_mbit)
            delay_s = self._idle_time - now
        time.sleep(max(0, delay_s))
