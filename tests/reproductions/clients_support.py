"""Common code of the client reproductions, which drive the viewer library through library_player_main.cc."""
import json
import os
import subprocess
import threading
import time

from local_cluster import BINARY_DIRECTORY, check_setup, format_response, wait_until


class LibraryPlayer:
    """One player process on `layer`: "viewer" or "session". Each event gets the monotonic `time` of its printing."""

    def __init__(self, cluster, layer="viewer", prefix=()):
        self.events = []
        self.process = subprocess.Popen(
            [*prefix, BINARY_DIRECTORY / "library-player", f"http://{cluster.headend_addresses[0]}", layer],
            env={**os.environ, "STRIPECAST_TOKEN": cluster.token},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        cluster.children.append(self.process)
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stdout:
            if line.startswith("{"):
                self.events.append({**json.loads(line), "time": time.monotonic()})

    def send_commands(self, line):
        """The commands of one line run in one task of the event loop."""
        self.process.stdin.write(line + "\n")

    def list_events(self, event_type):
        return [event for event in self.events if event["event"] == event_type]

    def wait_for_event(self, event_type, event_count=1, timeout_s=20):
        wait_until(lambda: len(self.list_events(event_type)) >= event_count, timeout_s, f"{event_type} event", 0.005)
        return self.list_events(event_type)[event_count - 1]


def get_stream_state(cluster, stream_id):
    status, content = cluster.call_api("GET", f"/v1/streams/{stream_id}")
    check_setup(status == 200, f"lookup of stream_id={stream_id}: {format_response(status, content)}")
    return content["state"]


def count_reservations(cluster):
    return sum(group["admitted_viewers"] for group in cluster.get_status()["groups"])
