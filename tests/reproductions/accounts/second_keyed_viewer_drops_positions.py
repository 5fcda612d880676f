"""After a second process has briefly used a repeated idempotency_key, the first viewer's positions are dropped.

A backend, here an HTTP proxy, adds its order's idempotency_key to each admission. While a viewer plays, the customer
starts the player again, and kills that process after 1 s. The first viewer plays 14 s more, and crashes.
Expected: the first viewer gets an error, or a resume starts at the unit that it was playing, or one earlier.
--control: no second process starts.
"""
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import IS_CONTROL, LocalCluster, Player, exit_with_result


class BackendHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "null")
        if self.path == "/v1/streams":
            body["idempotency_key"] = "order-4711"
        status, content = cluster.call_api(self.command, self.path, body)
        payload = content if isinstance(content, bytes) else json.dumps(content).encode()
        self.send_response(status)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(payload)))
        self.end_headers()
        self.wfile.write(payload)

    do_GET = do_POST = forward_request

    def log_message(self, *_):
        pass


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 100, 0.2, 1))
    backend = ThreadingHTTPServer(("127.0.0.1", 0), BackendHandler)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    arguments = ("film", "--headend", f"http://127.0.0.1:{backend.server_port}")
    player = Player(cluster, *arguments)
    stream_id = player.wait_for_event("admitted")["stream_id"]
    time.sleep(5)
    if not IS_CONTROL:
        second_player = Player(cluster, *arguments)
        second_player.wait_for_event("admitted")
        time.sleep(1)
        second_player.process.kill()
    time.sleep(14)
    player.process.kill()
    player.process.wait()
    has_error, last_index = bool(player.list_events("error")), player.list_events("unit")[-1]["index"]
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
exit_with_result(
    has_error or resumed_index in (last_index - 1, last_index),
    f"an error, or a resume at unit {last_index - 1} or {last_index}",
    f"has_error={has_error} and a resume at unit {resumed_index}",
)
