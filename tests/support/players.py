"""Player processes whose events a test inspects."""

import json
import os
import re
import subprocess
import threading
import time

from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY


class TimedPlayer:
    """One `stripecast play --json` process. Each event gets the monotonic `time` at which it was printed."""

    def __init__(self, cluster, *arguments, output_path="/dev/null", group_id=None, stdout=subprocess.DEVNULL):
        self.events = []
        self.process = cluster.spawn_cli(
            "play", *arguments, "--json", "-o", output_path, stdout=stdout, stderr=subprocess.PIPE, group=group_id
        )
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stderr:
            if line.startswith(b"{"):
                self.events.append({**json.loads(line), "time": time.monotonic()})

    def list_events(self, event_type):
        return [event for event in self.events if event.get("event") == event_type]

    def wait_for_event(self, event_type, timeout_s=30):
        events = wait_until(lambda: self.list_events(event_type) or self.list_events("error"), event_type, timeout_s)
        assert events[0]["event"] == event_type, f"expected a {event_type} event, got {events[0]}"
        return events[0]

    def list_stall_durations(self):
        """Returns the seconds from each stall to the next unit, or to now."""
        unit_times = [event["time"] for event in self.list_events("unit")] + [time.monotonic()]
        stall_times = [event["time"] for event in self.list_events("stall") if event["time"] < unit_times[-1]]
        return [round(min(end for end in unit_times if end > start) - start, 2) for start in stall_times]


def summarize_stalls(players):
    """Returns (the number of players with a stall or an error, a description)."""
    durations = [player.list_stall_durations() for player in players]
    errors = [event["message"] for player in players for event in player.list_events("error")]
    failed_count = sum(bool(player.list_events("stall") or player.list_events("error")) for player in players)
    return failed_count, (
        f"{failed_count} of {len(players)} viewers stalled or failed, stall_count={sum(map(len, durations))}"
        f" max_stall_s={max(sum(durations, [0]))}" + (f" first_error={errors[0]!r}" if errors else "")
    )


class LibraryPlayer:
    """One player process on `layer`: "viewer" or "session". Each event gets the monotonic `time` of its printing."""

    def __init__(self, cluster, layer="viewer", prefix=()):
        self.events = []
        self.process = subprocess.Popen(
            [*prefix, PROGRAM_DIRECTORY / "library-player", f"http://{cluster.headend_addresses[0]}", layer],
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
        wait_until(lambda: len(self.list_events(event_type)) >= event_count, f"{event_type} event", timeout_s, 0.005)
        return self.list_events(event_type)[event_count - 1]


class Player:
    """One `stripecast play --json` process."""

    def __init__(self, cluster, title, *options):
        self.output_path = cluster.directory / f"player-{len(cluster.children)}.out"
        self.event_path = self.output_path.with_suffix(".events")
        with open(self.event_path, "w") as event_file:
            self.process = cluster.spawn_cli(
                "play", title, *options, "--json", "-o", self.output_path, stdout=subprocess.DEVNULL, stderr=event_file
            )

    def list_events(self, event_type):
        events = map(json.loads, re.findall(r"^\{.*\}\n", self.event_path.read_text(), re.MULTILINE))
        return [event for event in events if event.get("event") == event_type]

    def wait_for_event(self, event_type):
        return wait_until(lambda: self.list_events(event_type), f"{event_type} event", 20)[0]

    def has_stall_or_error(self):
        return bool(self.list_events("stall") or self.list_events("error"))
