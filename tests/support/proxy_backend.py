"""A backend between a library player and the head-ends, which adds fields to the player's requests."""

import json
import threading
import types
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from tests.support.players import LibraryPlayer


def start_backend(cluster, edit_request):
    """Returns the backend's address. `edit_request(path, body)` may change `body` before it is forwarded."""

    class BackendHandler(BaseHTTPRequestHandler):
        def forward_request(self):
            body = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "null")
            edit_request(self.path, body)
            status, content = cluster.call_api(self.command, self.path, body)
            payload = content if isinstance(content, bytes) else json.dumps(content).encode()
            self.send_response(status or 503)
            self.send_header("content-type", "application/json")
            self.send_header("content-length", str(len(payload)))
            self.end_headers()
            self.wfile.write(payload)

        do_GET = do_POST = forward_request

        def log_message(self, *_):
            pass

    backend = ThreadingHTTPServer(("127.0.0.1", 0), BackendHandler)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    return f"127.0.0.1:{backend.server_port}"


def start_player(cluster, backend_address):
    return LibraryPlayer(
        types.SimpleNamespace(headend_addresses=[backend_address], token=cluster.token, children=cluster.children)
    )
