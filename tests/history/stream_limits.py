"""The client and the checks of recorder.py for accounts with max_streams whose requests are often aborted.

A *viewer* has received media. An aborted request to a head-end has no viewer, so it displaces none. An aborted start on
a gateway may have been answered just before the abort, so it may displace an earlier viewer, but never a later one.
"""

import json
import signal
import subprocess
import threading
import time
from urllib.parse import urljoin

from tests.support.polling import poll_until


ACCOUNT_PREFIX = "screens-"
REQUEST_TIMEOUT_S, PLAYER_START_TIMEOUT_S, ENFORCEMENT_TIMEOUT_S = 20, 20, 2
ABORT_TIMEOUTS_S = [0.001, 0.005, 0.02, 0.3, 1]
# Shorter than a static title, so that no player reaches its end.
SESSION_DURATION_S = 45


class Viewer:
    """A gateway's playback, which is paused after its first segment, or a process of `stripecast play`."""

    def __init__(self, title, stream_id=None, path=None, gateway_address=None, process=None):
        self.title, self.stream_id, self.path = title, stream_id, path
        self.gateway_address, self.process = gateway_address, process


class LimitedClient:
    """One account's sequential requests. It usually has as many viewers as its limit permits, and seldom one more."""

    def __init__(self, recorder, generator, account, get_time):
        self.recorder, self.generator, self.account, self.get_time = recorder, generator, account, get_time
        self.max_streams, self.titles = generator.randint(1, 2), generator.sample(recorder.static_titles, 2)
        self.links, self.viewers, self.stopped_viewers = {}, [], []

    def record_event(self, operation, start, **fields):
        return self.recorder.record_event(
            operation, start, account=self.account, max_streams=self.max_streams, **fields
        )

    def send_request(self, operation, address, method, path, body=None, timeout_s=REQUEST_TIMEOUT_S, **fields):
        fields |= {"account": self.account, "max_streams": self.max_streams, "may_abort": timeout_s < REQUEST_TIMEOUT_S}
        return self.recorder.send_recorded(operation, address, method, path, body, timeout_s, **fields)

    def call_headend(self, operation, *arguments, **fields):
        address = self.generator.choice(self.recorder.cluster.headend_addresses)
        return self.send_request(operation, address, *arguments, **fields)

    def look_up_stream(self, viewer):
        """Returns the stream, or an empty dictionary after a failure."""
        path, fields = f"/v1/streams/{viewer.stream_id}", {"stream_id": viewer.stream_id}
        status, stream = self.call_headend(
            "limited_lookup", "GET", path, None, 1, describe=lambda stream: {"state": stream["state"]}, **fields
        )
        return stream if status == 200 else {}

    def request_playback(self, title, resumed, timeout_s):
        """Returns a Viewer that has fetched nothing yet, or None."""
        if title not in self.links:
            body = {"title": title, "account": self.account, "max_streams": self.max_streams}
            status, link = self.call_headend("limited_sign_link", "POST", "/v1/urls", body, 1)
            if status != 200:
                return None
            self.links[title] = link["link_path"]
        address, resumed_id = self.generator.choice(self.recorder.gateway_addresses), resumed and resumed.stream_id
        status, content = self.send_request(
            "limited_start",
            address,
            "POST",
            self.links[title] + "playbacks",
            {"stream_id": resumed_id} if resumed else {},
            timeout_s,
            describe=lambda content: {"stream_id": content["stream_id"]},
            title=title,
            resumed_id=resumed_id,
        )
        if status != 200:
            return None
        return Viewer(title, content["stream_id"], urljoin(self.links[title], content["url"]), address)

    def fetch_segment(self, viewer, address=None, timeout_s=REQUEST_TIMEOUT_S):
        path = viewer.path + f"0/0/{self.generator.randrange(10)}.m4s"
        address = address or viewer.gateway_address
        return self.send_request("limited_segment", address, "GET", path, None, timeout_s, stream_id=viewer.stream_id)[
            0
        ]

    def report_position(self, viewer, state):
        path, body = viewer.path + "position", {"position_s": 1, "state": state}
        fields = {"stream_id": viewer.stream_id, "state": state}
        return self.send_request("limited_report", viewer.gateway_address, "POST", path, body, **fields)[0]

    def start_gateway_viewer(self, title, resumed, timeout_s=REQUEST_TIMEOUT_S):
        if viewer := self.request_playback(title, resumed, timeout_s):
            self.viewers.append(viewer)
            self.fetch_segment(viewer)
            self.report_position(viewer, "paused")

    def start_player(self, title, resumed):
        """The player's admission has max_streams and no idempotency_key. A resume keeps the stream's limit."""
        start, events = self.get_time(), {}
        arguments = [title, "--account", self.account, "--max-streams", self.max_streams]
        arguments = ["--resume", resumed.stream_id] if resumed else arguments
        command = self.recorder.cluster.make_command("play", "--json", "-o", "/dev/null", *arguments)
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)

        def read_events():
            for line in process.stderr:
                event = json.loads(line) if line.startswith(b"{") else {}
                events.setdefault(event.get("event"), event)

        threading.Thread(target=read_events, daemon=True).start()
        poll_until(lambda: "unit" in events or process.poll() is not None, PLAYER_START_TIMEOUT_S, 0.02)
        if not (has_media := "unit" in events):
            process.kill()
            process.wait()
        stream_id, resumed_id = events.get("admitted", {}).get("stream_id"), resumed and resumed.stream_id
        self.record_event(
            "limited_play", start, title=title, stream_id=stream_id, resumed_id=resumed_id, has_media=has_media
        )
        if has_media:
            self.viewers.append(Viewer(title, stream_id, process=process))

    def choose_start(self):
        """Returns a title, and the stopped viewer whose stream is to be resumed, or None."""
        if self.stopped_viewers and self.generator.random() < 0.4:
            resumed = self.stopped_viewers.pop(self.generator.randrange(len(self.stopped_viewers)))
            return resumed.title, resumed
        return self.generator.choice(self.titles), None

    def start_viewer(self):
        self.generator.choice([self.start_gateway_viewer, self.start_player])(*self.choose_start())

    def abort_start(self):
        """Sends a start or a resume as the library or a player does, and leaves after a short timeout."""
        (title, resumed), timeout_s = self.choose_start(), self.generator.choice(ABORT_TIMEOUTS_S)
        request_id = f"{self.generator.getrandbits(63) + 1:016x}"
        if self.generator.random() < 0.4:
            return self.start_gateway_viewer(title, resumed, timeout_s)
        if not resumed:
            path = "/v1/streams"
            body = {"title": title, "account": self.account, "max_streams": self.max_streams, "has_prefix_xor": True}
            body |= {"admission_id": request_id, "age_ms": 0}
        elif stream := self.look_up_stream(resumed):
            path = f"/v1/streams/{resumed.stream_id}/resume"
            body = {"client_id": request_id, "sequence": 1, "viewer_epoch": stream["viewer_epoch"]}
        else:
            return
        fields = {"title": title, "resumed_id": resumed and resumed.stream_id}
        self.call_headend("limited_unused_start", "POST", path, body, timeout_s, **fields)

    def stop_viewer(self, viewer):
        self.viewers.remove(viewer)
        if viewer.process:
            start = self.get_time()
            viewer.process.send_signal(signal.SIGINT)
            poll_until(lambda: viewer.process.poll() is not None, REQUEST_TIMEOUT_S, 0.02)
            viewer.process.kill()
            viewer.process.wait()
            self.record_event("limited_exit", start, stream_id=viewer.stream_id)
        else:
            if self.generator.random() < 0.6:
                [other_address] = set(self.recorder.gateway_addresses) - {viewer.gateway_address}
                self.fetch_segment(viewer, other_address, self.generator.choice(ABORT_TIMEOUTS_S))
            self.report_position(viewer, "stopped")
        ended_states = ("stopped", "revoked")
        state = poll_until(lambda: {self.look_up_stream(viewer).get("state")} & set(ended_states), 2, 0.1)
        if state == {"stopped"}:
            self.stopped_viewers.append(viewer)

    def exceed_limit(self):
        """Starts one more viewer, and records which ones remain."""
        self.start_viewer()
        start = self.get_time()
        time.sleep(ENFORCEMENT_TIMEOUT_S)
        states = {viewer.stream_id: self.look_up_stream(viewer).get("state") for viewer in self.viewers}
        self.record_event("limited_result", start, states=states)
        for viewer in self.viewers[: -self.max_streams]:
            self.stop_viewer(viewer)

    def observe_account(self):
        for viewer in self.viewers + self.stopped_viewers[-2:]:
            self.look_up_stream(viewer)
        path = f"/v1/accounts/{self.account}/positions"
        self.call_headend("limited_positions", "GET", path, None, 1, describe=dict)

    def run_session(self):
        deadline = time.monotonic() + SESSION_DURATION_S
        while time.monotonic() < deadline and not self.recorder.stop_event.is_set():
            if len(self.viewers) >= self.max_streams and self.generator.random() < 0.15:
                self.exceed_limit()
            if len(self.viewers) >= self.max_streams:
                self.stop_viewer(self.viewers[self.generator.choice([0, -1, -1])])
            for _ in range(self.generator.choice([0, 1, 2])):
                if len(self.viewers) < self.max_streams:
                    self.abort_start()
            if len(self.viewers) < self.max_streams:
                self.start_viewer()
            for _ in range(self.generator.choice([1, 2, 6])):
                self.observe_account()
                self.recorder.stop_event.wait(0.5)
        for viewer in list(self.viewers):
            self.stop_viewer(viewer)


class Start:
    """One start or resume that the cluster may count."""

    def __init__(self, event):
        self.title, self.time = event["title"], event["start"]
        self.stream_id = event.get("stream_id") or event["resumed_id"]  # None after an aborted start.
        self.has_media = event.get("has_media", False)
        self.is_stopping = self.has_stopped = self.may_be_displaced = False


class LimitChecker:
    """Checks the events of one LimitedClient in their order."""

    def __init__(self, checker, node_faults):
        self.checker, self.node_faults = checker, node_faults
        self.starts = []  # From the earliest to the latest.
        self.unused_starts = []  # The events of starts and resumes whose grants the client has discarded.
        self.ended_ids = set()  # A lookup has shown them stopped, and no resume has been sent since.

    def find_start(self, stream_id):
        """Returns the stream's latest start."""
        return next(start for start in reversed(self.starts) if start.stream_id == stream_id)

    def add_start(self, event):
        self.starts.append(Start(event))
        active_starts = [start for start in self.starts if not start.has_stopped]
        for start in active_starts[: -event["max_streams"]]:
            start.may_be_displaced = True

    def check_is_not_revoked(self, event, start, is_revoked):
        if start.has_media and not start.is_stopping and not start.may_be_displaced:
            self.checker.check_condition("API-6 only later viewers displace a viewer", not is_revoked, event)

    def check_lookup(self, event):
        start, state = self.find_start(event["stream_id"]), event["state"]
        self.check_is_not_revoked(event, start, state == "revoked")
        if start.stream_id in self.ended_ids:
            self.checker.check_condition("ADM-6 stopped stream stays stopped", state in ("stopped", "revoked"), event)
        elif start.is_stopping and state == "stopped":
            start.has_stopped = True
            self.ended_ids.add(start.stream_id)

    def check_positions(self, event):
        """Each title lists its latest viewer's stream, or that of a later start that may have been used."""
        listed_ids = {stream["title"]: stream["stream_id"] for stream in event["streams"]}
        stale_titles = {stream["title"] for stream in event["streams"] if stream["is_stale"]}
        for title in {start.title for start in self.starts if start.has_media}:
            starts = [start for start in self.starts if start.title == title]
            last_index = max(index for index, start in enumerate(starts) if start.has_media)
            expected_ids = {start.stream_id for start in starts[last_index:]}
            if title in stale_titles:  # Only its group knows whether a later grant was used.
                expected_ids |= {
                    unused["resumed_id"]
                    for unused in self.unused_starts
                    if unused["title"] == title and unused["start"] >= starts[last_index].time
                }
            is_unknown = title in listed_ids and all(start.stream_id != listed_ids[title] for start in starts)
            self.checker.check_condition(
                "API-4 positions list the latest viewer",
                (title in listed_ids and listed_ids[title] in expected_ids) or (is_unknown and None in expected_ids),
                {**event, "streams": listed_ids},
                f"title={title} expected={expected_ids}",
            )

    def check_enforcement(self, event):
        viewers = [start for start in map(self.find_start, event["states"]) if start.has_media]
        if viewers and self.checker.list_faults(viewers[-1].time, event["end"]) <= self.node_faults:
            active_count = sum(event["states"][start.stream_id] in ("playing", "paused") for start in viewers)
            self.checker.check_condition("API-6 limit of viewers", active_count <= event["max_streams"], event)

    def check_event(self, event):
        operation, status = event["operation"].removeprefix("limited_"), event.get("status")
        self.ended_ids.discard(event.get("resumed_id"))
        if operation in ("start", "play"):
            self.add_start(event)
        elif operation == "unused_start":
            self.unused_starts.append(event)
        elif operation in ("segment", "report"):
            start = self.find_start(event["stream_id"])
            self.check_is_not_revoked(event, start, status == 403)
            start.has_media |= operation == "segment" and status == 200
            start.is_stopping |= event.get("state") == "stopped"
            start.has_stopped |= event.get("state") == "stopped" and status == 200
        elif operation == "exit":
            self.find_start(event["stream_id"]).is_stopping = True
        elif operation == "lookup" and status == 200:
            self.check_lookup(event)
        elif operation == "positions" and status == 200:
            self.check_positions(event)
        elif operation == "result":
            self.check_enforcement(event)
