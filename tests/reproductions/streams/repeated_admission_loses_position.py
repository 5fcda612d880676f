"""The nodes ignore the positions of a viewer that got its grant from a repeated idempotency_key.

A backend, here an HTTP proxy, adds its order's idempotency_key to each admission. A viewer plays 12 units and crashes.
It restarts at once, is admitted to the same stream at the stored position, plays 9 more units, and crashes again.

Expected: a resume starts at the unit that was playing, or one earlier.
--control: the second viewer resumes the stream by its id instead of repeating the admission.
"""
import json
import re
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, log_message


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


def play_and_crash(unit_count, *arguments):
    """Kills `play` in its unit number `unit_count`. Returns the stream id and the indexes of the played units."""
    backend_url = f"http://127.0.0.1:{backend.server_port}"
    process = cluster.spawn_cli(
        *("--headend", backend_url, "play", *arguments, "--json", "-o", cluster.directory / "output.ts"),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        text=True,
    )
    stream_id, indexes = None, []
    while len(indexes) < unit_count:
        line = process.stderr.readline()
        check_setup(re.match(r'\{"event":"(admitted|unit|stall)"', line), f"play printed {line!r}")
        event = json.loads(line)
        stream_id = event.get("stream_id", stream_id)
        indexes += [event["index"]] if event["event"] == "unit" else []
    time.sleep(1)
    process.kill()
    process.wait()
    log_message(f"play {arguments}: stream_id={stream_id} units={indexes}")
    return stream_id, indexes


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 100, 0.2, 1))
    backend = ThreadingHTTPServer(("127.0.0.1", 0), BackendHandler)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    first_id, _ = play_and_crash(12, "film")
    second_id, played_indexes = play_and_crash(9, *(["--resume", first_id] if IS_CONTROL else ["film"]))
    check_setup(second_id == first_id, f"stream_id={second_id} differs from {first_id}")
    _, [resumed_index] = play_and_crash(1, "--resume", first_id)
last_index = played_indexes[-1]
exit_with_result(
    resumed_index in (last_index - 1, last_index),
    f"a resume at unit {last_index - 1} or {last_index}",
    f"a resume at unit {resumed_index}",
)
