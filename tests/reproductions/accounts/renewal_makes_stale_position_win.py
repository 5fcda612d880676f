"""After a ticket's renewal, one node's old position outranks all later reports to the other nodes.

A viewer plays through the key rotation of docs/security.md. node-0 restarts and rejects the old ticket, so the viewer
renews it, and uses the new one only on that connection. Later node-0 is down for the viewer's last 12 s. At most one
node is faulty at any time. A backend, here an HTTP proxy, gives the viewer's requests a token of the current key.
Expected: with all nodes back, a resume starts at the unit that was playing, or one earlier.
--control: the old key is not removed, so the ticket is not renewed.
"""
import json
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import IS_CONTROL, LocalCluster, Player, check_setup, exit_with_result, log_message, send_request


class BackendHandler(BaseHTTPRequestHandler):
    def forward_request(self):
        body = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "null")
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


def count_renewals():
    metrics = send_request(cluster.headend_addresses[0], "GET", "/metrics")[1]
    return int(re.search(rb"\nstripecast_ticket_renewals_total\S* (\d+)", metrics)[1])


def run_key_command(*arguments):
    cluster.run_cli("keys", *arguments, check=True)
    time.sleep(1.5)
    cluster.token = cluster.run_cli("token", "admin", check=True).stdout.strip()


with LocalCluster("--spares", 0, "--gateways", 0) as cluster:
    cluster.ingest_title("film", cluster.generate_film("film.ts", 120, 0.2, 1))
    backend = ThreadingHTTPServer(("127.0.0.1", 0), BackendHandler)
    threading.Thread(target=backend.serve_forever, daemon=True).start()
    player = Player(cluster, "film", "--headend", f"http://127.0.0.1:{backend.server_port}")
    stream_id = player.wait_for_event("admitted")["stream_id"]
    run_key_command("add")
    run_key_command("activate", 2)
    if not IS_CONTROL:
        run_key_command("remove", 1)
    cluster.kill_processes("node-0")
    cluster.start_processes("node-0")
    time.sleep(16)
    log_message(f"renewal_count={count_renewals()}")
    cluster.kill_processes("node-0")
    time.sleep(12)
    player.process.kill()
    player.process.wait()
    check_setup(not player.list_events("error"), f"the viewer failed: {player.list_events('error')}")
    last_index = player.list_events("unit")[-1]["index"]
    cluster.start_processes("node-0")
    cluster.wait_for_redundancy(1)
    time.sleep(2)
    resumed_index = Player(cluster, "--resume", stream_id).wait_for_event("unit")["index"]
exit_with_result(
    resumed_index in (last_index - 1, last_index),
    f"a resume at unit {last_index - 1} or {last_index}",
    f"a resume at unit {resumed_index}",
)
