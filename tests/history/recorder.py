"""Records the requests of concurrent clients during random faults, and checks the record against the promises.

The arguments of `python3 -m tests.history.recorder` are one of:
  record --seed 1 --duration-s 300 --output-directory DIRECTORY [--faults pause_headend,...]
  check DIRECTORY/history.jsonl
  mutate DIRECTORY/history.jsonl     # Falsifies responses; the checker must report each kind.

Run it as root from a checkout's root. It needs nft, and enters private network, mount and PID
namespaces. The seed fixes the choices of the clients and faults, but not their interleaving. At most --parity-count
nodes of each group are faulty or lose data, except during OUTAGE_FAULTS. It exits 1 if the checker reports a violation.
`check` needs a finished record: a fault round is recorded at its end, so failures in an unfinished one have no excuse.
"""

import argparse
import collections
import copy
import fcntl
import hashlib
import http.client
import json
import math
import os
import random
import re
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from itertools import chain
from pathlib import Path
from urllib.parse import quote, urljoin, urlsplit

from tests.history.group_outages import GROUP_OUTAGE_FAULTS, check_group_outage, inject_group_outage
from tests.history.machine_faults import MACHINE_FAULTS, inject_machine_fault, map_machine_nodes, read_node_config
from tests.history.segment_maps import fetch_segment_map
from tests.history.stream_limits import ACCOUNT_PREFIX, LimitChecker, LimitedClient
from tests.history.title_rights import RIGHTS_FILM, RIGHTS_TITLES, RightsClient, check_rights
from tests.history.viewing_records import check_viewings, read_viewings
from tests.support.api_calls import count_replicas, fetch_title_names, poll_status
from tests.support.cdn import EDGE_KINDS, run_edge
from tests.support.etcd_faults import save_snapshot
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.http_requests import send_request
from tests.support.isolation import has_private_namespaces, make_isolated_command
from tests.support.local_cluster import LocalCluster
from tests.support.media_files import generate_film
from tests.support.polling import poll_until, wait_until
from tests.support.programs import PROGRAM_DIRECTORY
from tests.support.subscription import SUBSCRIBED_FIELD, send_subscription
from tests.support.title_tracks import assert_same_media, export_to_file
from tests.support.title_transfers import export_sha256


HANG_TIMEOUT_S, FAILOVER_TIMEOUT_S, RECOVERY_TIMEOUT_S = 60, 4, 100
NODE_FAULTS = "kill_node pause_node isolate_node partition_node wipe_node old_disk replace_node corrupt_node".split()
TOLERATED_FAULTS = {*NODE_FAULTS, *MACHINE_FAULTS}
CONTROL_FAULTS = (
    "kill_headend pause_headend isolate_headend cut_headend_from_etcd cut_headend_from_group cut_headend_from_peers "
    "kill_all_headends kill_all_gateways kill_gateway pause_gateway cut_gateway_from_headends "
    "kill_etcd pause_etcd wipe_etcd restore_etcd"
).split()
OUTAGE_FAULTS = {*"power_loss kill_all kill_all_with_late_node excess_nodes fault_burst".split(), *GROUP_OUTAGE_FAULTS}
EXCLUSIVE_FAULTS = [*sorted(OUTAGE_FAULTS), "control_burst"]
# A group may be unavailable during these: it has too few nodes, its owner cannot reach them, or no head-end knows it.
GROUP_FAULTS = OUTAGE_FAULTS | set(
    "isolate_headend cut_headend_from_group control_burst kill_all_headends wipe_etcd restore_etcd".split()
)
HEADEND_VIEW_FAULTS = {"kill_headend", "pause_headend"}  # The same, but only for the affected head-end.
# A group copies a position to the account's shard every 30 s, and soon after a stop.
MAX_COPY_AGE_S, MAX_FINAL_COPY_DELAY_S = 35, 3
LONG_TITLE = "static-long"
LONG_FILM, CROWD_FILM, CROWD_FILM_DURATION_S = 10, 11, 300
CDN_AUTHORIZATION_S = 10
DELETED_FILM_ERROR = "is now another one"


START_TIME = time.monotonic()


def get_time():
    return round(time.monotonic() - START_TIME, 3)


def list_boxes(content):
    """Returns (type, bytes) of the complete top-level MP4 boxes."""
    boxes, offset = [], 0
    while offset + 8 <= len(content):
        size, kind = struct.unpack_from(">I4s", content, offset)
        if size < 8 or offset + size > len(content):
            break
        boxes.append((kind, content[offset : offset + size]))
        offset += size
    return boxes


def list_payloads(content):
    return [box[8:] for kind, box in list_boxes(content) if kind == b"mdat"]


class Recorder:
    """Runs the clients and the faults, and appends one JSON line for each request to history.jsonl."""

    def __init__(self, cluster, options, tls_context, edge_address):
        self.cluster, self.options, self.tls_context, self.edge_address = cluster, options, tls_context, edge_address
        self.history_file = open(options.output_directory / "history.jsonl", "w", buffering=1)
        self.history_lock, self.topology_lock, self.stop_event = threading.Lock(), threading.Lock(), threading.Event()
        self.nodes = [f"node-{index}" for index in range(options.groups * options.group_size + options.spares)]
        self.machine_nodes = map_machine_nodes(self.nodes, options.disks_per_machine)
        self.node_machines = {node: machine for machine, nodes in self.machine_nodes.items() for node in nodes}
        self.headends = [f"headend-{index}" for index in range(options.headends)]
        self.gateways = ["gateway-0", "gateway-1"]
        self.members = [f"etcd-{index}" for index in range(options.metadata_members)]
        self.names = [*self.members, *self.headends, *self.nodes, *self.gateways]
        self.gateway_addresses = [cluster.read_config(name)["listen"] for name in self.gateways]
        self.ports, self.processes = {name: self.read_ports(name) for name in self.names}, {}
        self.ports["edge"] = [edge_address.rpartition(":")[2]]
        self.static_titles = [f"static-{index}" for index in range(4)]
        self.mutable_titles = ["a", "b/c", "caf\u00e9", "d e", "f", "g"]
        self.films, self.film_by_sha256 = [], {}
        self.payloads = (
            []
        )  # By film, rendition and unit: the payloads of the unit's `mdat` boxes, with the video first.
        self.last_table_number = 0

    def read_etcd_config(self, name):
        return json.loads((self.cluster.directory / f"config/{name}.json").read_text())

    def read_ports(self, name):
        if name in self.members:
            return [self.read_etcd_config(name)["listen-client-urls"].rpartition(":")[2]]
        machine = self.node_machines.get(name)
        config = read_node_config(self.cluster, machine, name) if machine else self.cluster.read_config(name)
        return [value.rpartition(":")[2] for key, value in config.items() if "listen" in key]

    def record_event(self, operation, start, **fields):
        event = {"operation": operation, "start": start, "end": get_time(), **fields}
        with self.history_lock:
            self.history_file.write(json.dumps(event) + "\n")
        return event

    def send_recorded(self, operation, address, method, path, body=None, timeout_s=None, describe=None, **fields):
        """Returns (status, content). `describe` maps the content of a 200 response to fields of the event."""
        start, token = get_time(), self.cluster.token if path.startswith("/v1/") else None
        status, content = send_request(address, method, path, body, token, timeout_s or HANG_TIMEOUT_S)
        if status != 200:
            fields["error"] = str(content.get("error") if isinstance(content, dict) else content)[:300]
        elif describe:
            fields.update(describe(content))
        server = next(name for name, ports in self.ports.items() if address.rpartition(":")[2] in ports)
        self.record_event(operation, start, status=status, server=server, **fields)
        return status, content

    def call_headend(self, generator, operation, *arguments, **fields):
        return self.send_recorded(operation, generator.choice(self.cluster.headend_addresses), *arguments, **fields)

    def run_recorded(self, operation, arguments, **fields):
        start, result = get_time(), self.cluster.attempt(*arguments, timeout_s=150)
        status = {0: 200, 124: 0}.get(result.returncode, 503 if result.returncode == 1 else 500)
        if status == 503 and "not found" in result.stderr:
            status = 404
        self.record_event(operation, start, status=status, error=result.stderr[-300:], **fields)
        return status

    def prepare_titles(self):
        shapes = [(90, [0.3, 0.6]), (90, [0.5]), (90, [0.5, 0.2]), (90, [0.3])]
        shapes += [(20, [0.2]), (30, [0.2, 0.4]), (40, [0.3]), (24, [0.4, 0.2, 0.3]), (36, [0.2]), (12, [0.3])]
        shapes += [(self.options.duration_s // 2 * 2 + 20, [0.2, 0.1])]
        shapes += [(CROWD_FILM_DURATION_S, [2])] if self.options.crowd_size else []
        for film, (duration_s, bitrates) in enumerate(shapes):
            paths = [
                generate_film(self.cluster, f"film-{film}-{index}.mp4", duration_s, bitrate, film * 10 + index + 1)
                for index, bitrate in enumerate(bitrates)
            ]
            self.films.append(paths)
        titles = [*self.static_titles, *self.mutable_titles, LONG_TITLE, "crowd-0"]
        for film, (title, paths) in enumerate(zip(titles, self.films)):
            self.run_recorded("write_title", ["ingest", *paths, "--title", title], title=title, film=film)
            references = paths if len(paths) == 1 else self.export_references(title, paths)
            self.film_by_sha256[hashlib.sha256(references[0].read_bytes()).hexdigest()] = film
            payloads = [list_payloads(path.read_bytes()) for path in references]
            box_count = 1 if len(paths) == 1 else 2
            self.payloads.append([list(zip(*[iter(boxes)] * box_count)) for boxes in payloads])
        for title in RIGHTS_TITLES:
            arguments = ["ingest", *self.films[RIGHTS_FILM], "--title", title]
            self.run_recorded("write_title", arguments, title=title, film=RIGHTS_FILM)
        if self.options.groups > 1:
            for title in (LONG_TITLE, self.static_titles[0], RIGHTS_TITLES[0]):
                self.cluster.run("titles", "prepare", title, "--replicas", 2)

    def export_references(self, title, sources):
        """Returns the export of each rendition of a title with tracks, after a comparison with its source file.

        Ingest stores a single file unchanged, but splits each fragment of several files into video and audio.
        """
        exports = []
        for rendition, source in enumerate(sources):
            export = export_to_file(self.cluster, title, source.with_suffix(".export.mp4"), "--rendition", rendition)
            payloads = list_payloads(export.read_bytes())
            units = [video + audio for video, audio in zip(payloads[::2], payloads[1::2], strict=True)]
            assert units == list_payloads(source.read_bytes()), f"the samples of {export} differ from those of {source}"
            assert_same_media(source, export)
            exports.append(export)
        return exports

    def find_films_of_segment(self, content, renditions, number):
        """Returns the films that have the video of `content` as unit `number` in the slice `renditions`."""
        payload = b"".join(list_payloads(content))
        return [
            film
            for film, sources in enumerate(self.payloads)
            for units in sources[renditions]
            for unit in units[number:][:1]
            if payload and (payload == unit[0] if len(unit) > 1 else unit[0].startswith(payload))
        ]

    def choose_title(self, generator):
        return generator.choices(self.static_titles + self.mutable_titles, [12, 4, 2, 1, 2, 2, 1, 1, 1, 1])[0]

    def describe_title(self, title):
        film = self.film_by_sha256.get(title["renditions"][0]["sha256"], -1)
        return {"film": film, "version": title["version"], "title_id": title["title_id"]}

    def run_title_writer(self, generator, index):
        while not self.stop_event.wait(generator.uniform(0.3, 4)):
            title = generator.choice(self.mutable_titles[index::2])
            if generator.random() < 0.25:
                self.run_recorded("write_title", ["delete", title], title=title, film=None)
            else:
                film = generator.randrange(4, LONG_FILM)
                arguments = ["ingest", *self.films[film], "--title", title, "--replace"]
                self.run_recorded("write_title", arguments, title=title, film=film)

    def export_title(self, title):
        start, result = get_time(), export_sha256(self.cluster, title, 120)
        if result.startswith("error"):
            status = 404 if f'"{title}" not found' in result else 0 if "no exit" in result else 503
            return self.record_event("export", start, title=title, status=status, error=result[-300:])
        self.record_event("export", start, title=title, status=200, film=self.film_by_sha256.get(result, -1))

    def run_title_reader(self, generator, _):
        def describe_page(page):
            return {"titles": {title["name"]: self.describe_title(title) for title in page["titles"]}}

        while not self.stop_event.wait(0.1):
            title, choice = self.choose_title(generator), generator.random()
            if choice < 0.05:
                self.export_title(title)
            elif choice < 0.5:
                self.call_headend(generator, "list_titles", "GET", "/v1/titles", describe=describe_page)
            else:
                path = "/v1/titles/" + quote(title, safe="")
                self.call_headend(
                    generator,
                    "get_title",
                    "GET",
                    path,
                    title=title,
                    describe=lambda location: self.describe_title(location["title"]),
                )

    def read_stream_state(self, generator, account, stream_id, timeout_s=None):
        operation = generator.choice(["lookup", "lookup", "positions", "streams"]) if stream_id else "positions"
        if operation == "lookup":
            return self.look_up_stream(generator, account, stream_id, timeout_s)
        path = f"/v1/accounts/{account}/{operation}"
        self.call_headend(generator, "list_" + operation, "GET", path, None, timeout_s, dict, account=account)

    def look_up_stream(self, generator, account, stream_id, timeout_s=None):
        fields = {"account": account, "stream_id": stream_id, "describe": lambda stream: {"stream": stream}}
        return self.call_headend(generator, "lookup", "GET", f"/v1/streams/{stream_id}", None, timeout_s, **fields)

    def run_gateway_client(self, generator, index):
        """Even clients fail over after FAILOVER_TIMEOUT_S. Odd ones wait for HANG_TIMEOUT_S, to detect hangs."""
        for account_number in range(10**6):
            if self.stop_event.is_set():
                return
            GatewayClient(self, generator, f"web-{index}-{account_number}", index % 2 == 0).run_session()

    def run_player(self, generator, index):
        account, stream_id, title = f"player-{index}", None, None
        while not self.stop_event.wait(generator.choice([0.1, 0.1, 1, 4])):
            if stream_id is None:
                title = self.choose_title(generator)
                start_s = generator.randrange(30 if title in self.static_titles else 4) * 2 + 1
                arguments = [title, "--from", start_s, "--account", account]
            else:
                start_s, arguments = None, ["--resume", stream_id]
            event = self.play_stream(
                generator, arguments, account=account, title=title, start_s=start_s, resumed_id=stream_id
            )
            stream_id = event["stream_id"] or stream_id
            self.read_stream_state(generator, account, stream_id)
            if event["exit_status"] == 0 or event["status"] == 404 or generator.random() < 0.15:
                stream_id = None

    def run_long_player(self, generator, index):
        """Plays through the whole run. Odd players pause for most of it."""
        account, duration_s = f"player-long-{index}", self.options.duration_s
        phases_s = [20, duration_s * generator.uniform(0.3, 0.8), 30] if index % 2 else [duration_s]
        arguments = [LONG_TITLE, "--account", account, "--rendition", index // 2 % 2]
        self.play_stream(generator, arguments, phases_s, account=account, title=LONG_TITLE, start_s=0, resumed_id=None)

    def run_long_playback(self, generator, index):
        """Fetches segments in real time, with random renditions, and reports each position."""
        client = GatewayClient(self, generator, f"web-long-{index}", False, cdn_share=index % 3 == 2)
        while not (playback := client.start_playback(title=LONG_TITLE)) and not self.stop_event.wait(0.5):
            pass
        for number in range(self.options.duration_s // 2):
            if self.stop_event.wait(1.9):
                return
            client.fetch_segment(playback, number + 2)
            is_paused = generator.random() < 0.02
            client.report_position(playback, "paused" if is_paused else "playing", number * 2 + 1)
            self.stop_event.wait(generator.uniform(10, 70) if is_paused else 0.1)
            self.read_stream_state(generator, client.account, playback["ids"]["stream_id"], 1)

    def run_backend_client(self, generator, index):
        """Admits, resumes and revokes at a high rate, with a new account every few requests."""
        for account_number in range(10**6):
            if self.stop_event.wait(0.2):
                return
            client, stream_id = GatewayClient(self, generator, f"web-backend-{index}-{account_number}", True), None
            title, start_s = generator.choice(self.static_titles + self.mutable_titles), generator.randrange(5) * 2
            if index % 2:
                fields = {"title": title, "link_id": None, "playback": None, "start_s": start_s}
                path, body = "/v1/streams", {"title": title, "start_s": start_s, "account": client.account}
                for step in range(4):
                    status, grant = client.call_headend(
                        "start_playback",
                        "POST",
                        path,
                        body,
                        resumed_id=stream_id,
                        **fields,
                        describe=lambda grant: {"stream_id": grant["stream_id"], "position_s": grant["start_s"]},
                    )
                    if not (stream_id := stream_id or (status == 200 and grant["stream_id"])):
                        break
                    path, body = f"/v1/streams/{stream_id}/resume", {}
                    if step == 1:
                        client.call_headend("revoke_stream", "DELETE", f"/v1/streams/{stream_id}", stream_id=stream_id)
                    self.read_stream_state(generator, client.account, stream_id, FAILOVER_TIMEOUT_S)
            elif playback := client.start_playback(title=title):
                client.revoke_access(playback)
                client.start_playback(client.links[0])
                client.fetch_segment(playback)
                client.report_position(client.playbacks[-1], "stopped")

    def run_revoked_client(self, generator, index):
        """Revokes an account once, and then keeps trying its link, its playback and its stream."""
        client = GatewayClient(self, generator, f"web-revoked-{index}", True)
        while not (playback := client.start_playback()) and not self.stop_event.wait(0.5):
            pass
        while (
            playback
            and client.call_headend("revoke_account", "DELETE", f"/v1/accounts/{client.account}/streams")[0] != 200
        ):
            time.sleep(0.5)
        while not self.stop_event.wait(0.3):
            client.gateway_index = generator.randrange(2)
            client.start_playback(client.links[0])
            client.fetch_segment(playback)
            self.read_stream_state(generator, client.account, playback["ids"]["stream_id"], FAILOVER_TIMEOUT_S)

    def play_stream(self, generator, arguments, phases_s=None, **fields):
        """Plays to a pipe, pauses by not reading it, and ends the player with SIGKILL or SIGINT."""
        start, events, chunks, may_read = get_time(), [], [], threading.Event()
        command = self.cluster.make_command("play", "--json", "-o", "-", *arguments)
        player = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        fcntl.fcntl(player.stdout, fcntl.F_SETPIPE_SZ, 16384)

        def read_events():
            for line in player.stderr:
                event = json.loads(line) if line.startswith(b"{") else {"event": "error", "message": line.decode()}
                events.append({**event, "time": get_time()})

        def read_output():
            while may_read.wait() and (chunk := player.stdout.read(1 << 20)):
                chunks.append(chunk)

        may_read.set()
        threads = [threading.Thread(target=target, daemon=True) for target in (read_events, read_output)]
        for thread in threads:
            thread.start()
        random_phases_s = [generator.uniform(1, 20), generator.uniform(5, 12), generator.uniform(1, 8)]
        for phase, duration_s in enumerate(phases_s or random_phases_s[: generator.choice([1, 1, 3])]):
            may_read.clear() if phase % 2 else may_read.set()
            threads[0].join(duration_s)
        if not threads[0].is_alive():
            player.wait()
        exit_status = player.poll()
        player.send_signal(generator.choice([signal.SIGKILL, signal.SIGINT]))
        threads[0].join(20)
        is_hanging = threads[0].is_alive()
        player.kill()
        player.wait()
        threads[1].join()
        units = [[event["index"], event["time"]] for event in events if event.get("event") == "unit"]
        payloads = list_payloads(b"".join(chunks))
        films = [
            film
            for film, renditions in enumerate(self.payloads)
            if units and any(list(chain(*source[units[0][0] :]))[: len(payloads)] == payloads for source in renditions)
        ]
        admission = next((event for event in events if event.get("event") == "admitted"), {})
        error = " ".join(event["message"] for event in events if event.get("event") == "error")
        status = 0 if is_hanging else 200 if exit_status in (None, 0) else 503 if exit_status == 1 else 500
        if status == 503 and re.search(
            'title ".*" not found|does not exist|deleted or replaced|' + DELETED_FILM_ERROR, error
        ):
            status = 404
        return self.record_event(
            "play",
            start,
            status=status,
            exit_status=exit_status,
            stream_id=admission.get("stream_id"),
            units=units,
            admission_time=admission.get("time"),
            films=films,
            error=error[:300],
            unit_counts=[len(self.payloads[film][0]) for film in films],
            stalls=[event["time"] for event in events if event.get("event") == "stall"],
            **fields,
        )

    def run_limited_client(self, generator, index):
        for account_number in range(10**6):
            if self.stop_event.is_set():
                return
            LimitedClient(self, generator, f"{ACCOUNT_PREFIX}{index}-{account_number}", get_time).run_session()

    def run_rights_client(self, generator, index):
        client = RightsClient(self, generator, RIGHTS_TITLES[index], get_time)
        while not self.stop_event.wait(0.5):
            client.run_session()

    def run_viewing_reader(self, generator, _):
        while not self.stop_event.wait(3):
            read_viewings(self, generator)

    def use_grant(self, grant):
        """Connects to the group as the viewer of `grant`. Returns True once all nodes but one have accepted it."""
        slots, accepted_count = grant["group"]["slots"], 0
        executor = ThreadPoolExecutor(len(slots))
        answers = [
            executor.submit(
                send_subscription, slot["viewer_address"], grant["ticket"], FAILOVER_TIMEOUT_S, self.tls_context
            )
            for slot in slots
        ]
        executor.shutdown(wait=False)
        for answer in as_completed(answers):
            accepted_count += not answer.exception() and answer.result() == SUBSCRIBED_FIELD
            if accepted_count == len(slots) - 1:
                return True
        return False

    def run_limited_account(self, generator, index):
        """Admits streams with max_streams and an idempotency_key, repeats each request, and then uses the grant."""
        for account_number in range(10**6):
            account, max_streams, stream_ids = f"limited-{index}-{account_number}", generator.randint(1, 2), []
            for key in range(max_streams + 2):
                title = generator.choice(self.static_titles)
                body = {"title": title, "account": account, "max_streams": max_streams, "idempotency_key": str(key)}
                success_count, is_used = 0, False
                while not is_used:
                    if self.stop_event.wait(0.3):
                        return
                    status, grant = self.call_headend(
                        generator,
                        "admit_limited",
                        "POST",
                        "/v1/streams",
                        body,
                        account=account,
                        key=key,
                        title=title,
                        describe=lambda grant: {"stream_id": grant["stream_id"]},
                    )
                    success_count += status == 200
                    is_used = status == 200 and success_count >= 2 and self.use_grant(grant)
                stream_ids.append(grant["stream_id"])
            start = get_time()
            time.sleep(2)
            states = [self.cluster.call_api("GET", f"/v1/streams/{id}")[1].get("state") for id in stream_ids]
            self.record_event(
                "limit_result", start, account=account, max_streams=max_streams, states=states, stream_ids=stream_ids
            )

    def run_cdn_client(self, generator, index):
        """Fetches segments that the edge has stored, for longer than an authorization after a revocation or resume."""
        for account_number in range(10**6):
            if self.stop_event.wait(0.5):
                return
            client = GatewayClient(self, generator, f"web-cdn-{index}-{account_number}", False, cdn_share=1)
            playback = client.start_playback(title=generator.choice(self.static_titles))
            if not playback or not client.list_cdn_paths(playback):
                continue
            for number in range(1, 4):
                client.fetch_edge_segment(playback, number)
            client.revoke_access(playback) if generator.random() < 0.6 else client.start_playback()
            deadline = time.monotonic() + CDN_AUTHORIZATION_S + 3
            while time.monotonic() < deadline and not self.stop_event.wait(0.4):
                client.fetch_edge_segment(playback, generator.randrange(1, 4))
            client.report_position(client.playbacks[-1], "stopped")

    def run_crowds(self, generator, _):
        for crowd_number in range(10**6 if self.options.crowd_size else 0):
            title = f"crowd-{crowd_number}"
            arguments = ["ingest", *self.films[CROWD_FILM], "--title", title, "--replace"]
            if self.run_recorded("write_title", arguments, title=title, film=CROWD_FILM) == 200:
                self.run_crowd(generator, title)
            self.run_recorded("write_title", ["delete", title], title=title, film=None)
            if self.stop_event.wait(generator.uniform(2, 10)):
                return

    def run_crowd(self, generator, title):
        """Reserves streams until one is in a second group, and then plays at random positions while its copy fills."""
        start, groups, body = get_time(), set(), {"title": title, "account": title, "has_prefix_xor": True}
        for _ in range(self.options.crowd_size):
            status, grant = self.cluster.call_api("POST", "/v1/streams", body, 2)
            groups |= {grant["group"]["group"]} if status == 200 else set()
            if len(groups) > 1 or self.stop_event.wait(0.05):
                break
        listed_count = len(self.cluster.call_api("GET", f"/v1/titles/{title}")[1].get("replicas", groups))
        self.record_event("crowd", start, account=title, has_partial_copy=len(groups) > listed_count)

        def play_title(index, player_generator):
            start_s = player_generator.randrange(CROWD_FILM_DURATION_S // 2 - 15) * 2 + 1
            account = f"player-{title}-{index}"
            arguments = [title, "--from", start_s, "--account", account]
            fields = {"account": account, "title": title, "start_s": start_s, "resumed_id": None}
            event = self.play_stream(player_generator, arguments, [20], **fields)
            self.read_stream_state(player_generator, account, event["stream_id"])

        with ThreadPoolExecutor(4) as executor:
            plays = [executor.submit(play_title, index, random.Random(generator.random())) for index in range(4)]
            client = GatewayClient(self, generator, f"web-{title}", False)
            if playback := client.start_playback(title=title):
                for _ in range(8):
                    client.fetch_segment(playback, generator.randrange(1, CROWD_FILM_DURATION_S // 2))
                client.report_position(playback, "stopped")
        for play in plays:
            play.result()
        self.cluster.call_api("DELETE", f"/v1/accounts/{title}/streams")

    def run_operator(self, generator, _):
        while not self.stop_event.wait(generator.uniform(3, 12)):
            groups, choice = [group["group"] for group in poll_status(self.cluster)["groups"]], generator.random()
            title = generator.choice(self.static_titles + self.mutable_titles)
            if 0 < len(groups) < self.options.groups:
                with self.topology_lock:
                    body = {"count": self.options.groups}
                    self.call_headend(generator, "change_groups", "POST", "/v1/groups", body, action="add")
                self.run_recorded("operate", ["groups", "rebalance"], action="rebalance")
            elif choice < 0.2:
                self.run_recorded("operate", ["groups", "rebalance"], action="rebalance")
            elif choice < 0.45:
                arguments = ["titles", "prepare", title, "--viewers", generator.choice([50, 5000]), "--no-wait"]
                self.run_recorded("operate", arguments, action="prepare")
                self.stop_event.wait(8)
                self.run_recorded("operate", ["titles", "release", title], action="release")
            elif len(groups) > 1:
                self.drain_group(generator, generator.choice(groups))

    def drain_group(self, generator, group):
        self.run_recorded("operate", ["groups", "drain", group], action=f"drain {group}")
        deadline = time.monotonic() + generator.choice([5, 120, 120])
        while time.monotonic() < deadline and not self.stop_event.wait(1):
            if count_replicas(self.cluster).get(group) == 0:
                with self.topology_lock:
                    if self.run_recorded("change_groups", ["groups", "remove", group], action=f"remove {group}") == 200:
                        return
        while self.run_recorded("operate", ["groups", "drain", group, "--cancel"], action=f"cancel {group}") == 503:
            if self.stop_event.wait(1) or group not in (count_replicas(self.cluster) or [group]):
                return

    def start_processes(self, *names):
        """Each process gets its own group id, by which the nftables rules identify its connections."""
        launcher = (
            "import fcntl, os, sys; descriptor = os.open(sys.argv[1], os.O_WRONLY); "
            "os.set_inheritable(descriptor, True); fcntl.lockf(descriptor, fcntl.LOCK_EX); "
            "os.execvp(sys.argv[2], sys.argv[2:])"
        )
        directory = self.cluster.directory
        for name in names:
            command = [PROGRAM_DIRECTORY / f"stripecast-{name.split('-')[0]}", "--config", f"../config/{name}.toml"]
            if machine := self.node_machines.get(name):
                command[2:] = [
                    f"../config/{machine}.toml",
                    "--disk",
                    read_node_config(self.cluster, machine, name)["name"],
                ]
            if name in self.members:
                command = ["etcd", "--config-file", directory / f"config/{name}.json"]
            with open(directory / f"logs/{name}.log", "a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [sys.executable, "-S", "-c", launcher, f"{name}.lock", *command],
                    cwd=directory / "run",
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    group=self.get_group_id(name),
                )
            self.cluster.children.append(self.processes[name])

    def get_group_id(self, name):
        return 50000 + self.names.index(name)

    def kill_processes(self, *names):
        for name in names:
            if (exit_status := self.processes[name].poll()) is not None:
                log_lines = (self.cluster.directory / f"logs/{name}.log").read_text(errors="replace").splitlines()
                self.record_event("process_exit", get_time(), name=name, exit_status=exit_status, log=log_lines[-4:])
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def restart_exited_processes(self):
        names = [name for name, process in self.processes.items() if process.poll() is not None]
        self.kill_processes(*names)
        self.start_processes(*names)

    def cut_links(self, names, peers, duration_s, is_symmetric=True):
        """Drops the packets of connections from `names` to `peers`, and if `is_symmetric`, from `peers` to `names`."""
        with self.history_lock:
            self.last_table_number += 1
            table = f"inet partition{self.last_table_number}"
        pairs = [(name, peer) for name in names for peer in peers]
        pairs += [(peer, name) for name, peer in pairs if is_symmetric]
        rules = "".join(
            f"ct mark {self.get_group_id(client)} tcp {field} {{ {', '.join(self.ports[server])} }} drop\n"
            for client, server in pairs
            if client != server
            for field in ("sport", "dport")
        )
        ruleset = f"table {table} {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)
        time.sleep(duration_s)
        subprocess.run(["nft", f"delete table {table}"], check=True)

    def inject_burst(self, generator, faults, group_nodes):
        """Starts overlapping faults on distinct processes for 25 s."""
        threads, deadline = {}, time.monotonic() + 25
        while time.monotonic() < deadline:
            fault = generator.choice(faults)
            kind = next((kind for kind in ("gateway", "headend", "etcd") if kind in fault), "node")
            name = generator.choice([name for name in self.names + group_nodes * 2 if kind in name])
            key = "etcd" if kind == "etcd" else name
            if key not in threads or not threads[key].is_alive():
                arguments = random.Random(generator.random()), fault, name, group_nodes, [0.05, 0.3, 1, 2.5, 4, 7]
                threads[key] = threading.Thread(target=self.run_guarded, args=(self.run_fault, *arguments))
                threads[key].start()
            time.sleep(generator.choice([0.05, 0.3, 1, 3]))
        for thread in threads.values():
            thread.join()

    def restore_snapshot(self, generator):
        directory = self.cluster.directory
        snapshot = generator.choice(sorted(directory.glob("snapshot-*.db"))[generator.choice([0, -2]) :])
        for member, config in zip(self.members, map(self.read_etcd_config, self.members)):
            subprocess.run(
                [
                    "etcdctl",
                    "snapshot",
                    "restore",
                    snapshot,
                    "--name",
                    member,
                    "--data-dir",
                    directory / "data" / member,
                    *(f"--{key}={config[key]}" for key in ("initial-cluster", "initial-advertise-peer-urls")),
                ],
                check=True,
                capture_output=True,
            )

    def inject_power_loss(self, generator):
        """Kills everything. etcd and --parity-count nodes of each group may get no data or old data, or start late."""
        with self.topology_lock:
            nodes = generator.sample(poll_status(self.cluster)["nodes"], len(self.nodes))
            self.kill_processes(*self.names)
        directory, etcd_action = self.cluster.directory, generator.choice(["keep", "wipe", "restore", "restore"])
        names_by_group = collections.defaultdict(list)
        for node in nodes:
            names_by_group[node["group"]].append(node["name"])
        victims = [name for names in names_by_group.values() for name in names[-self.options.parity_count :]]
        actions = {name: generator.choice(["keep", "late", "wipe", "restore"]) for name in victims}
        actions.update(dict.fromkeys(self.members, etcd_action))
        for name, action in actions.items():
            if action in ("wipe", "restore"):
                shutil.rmtree(directory / "data" / name)
            if action == "restore" and name in self.nodes:
                shutil.copytree(directory / f"old-{name}", directory / "data" / name)
        if etcd_action == "restore":
            self.restore_snapshot(generator)
        delays_s = {name: 12 if actions.get(name) == "late" else generator.choice([0, 0, 2, 4]) for name in self.names}
        if generator.random() < 0.4:  # The control plane and the outdated nodes start first.
            delays_s.update({name: 4 * (name in self.nodes and actions.get(name) != "restore") for name in self.names})
        self.record_event("power_loss_plan", get_time(), actions=actions, delays_s=delays_s)
        for second in range(max(delays_s.values()) + 1):
            self.start_processes(*(name for name in self.names if delays_s[name] == second))
            time.sleep(1)

    def inject_fault(self, generator, fault, name, group_nodes, durations_s=(0.3, 1.5, 4, 7, 12, 20)):
        directory, duration_s = self.cluster.directory, generator.choice(durations_s)
        if fault == "power_loss":
            return self.inject_power_loss(generator)
        if fault in GROUP_OUTAGE_FAULTS:
            return inject_group_outage(self, generator, fault, group_nodes, [*self.static_titles, LONG_TITLE], get_time)
        if fault in MACHINE_FAULTS:
            return inject_machine_fault(self, generator, fault, name, duration_s)
        if fault.endswith("_burst"):
            faults = [fault for fault in CONTROL_FAULTS if not fault.startswith("kill_all")]
            faults += NODE_FAULTS[:4] * 4 if fault == "fault_burst" else []
            return self.inject_burst(generator, faults, group_nodes)
        disk, old_disk = directory / "data" / name, directory / f"old-{name}"
        if fault.startswith("pause_"):
            self.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(duration_s)
            return self.processes[name].send_signal(signal.SIGCONT)
        peers = {
            "isolate_node": self.names,
            "isolate_headend": self.names,
            "partition_node": generator.sample(self.names, len(self.names) // 2),
            "cut_headend_from_etcd": self.members,
            "cut_headend_from_group": group_nodes,
            "cut_headend_from_peers": self.headends,
            "cut_gateway_from_headends": self.headends,
        }.get(fault)
        if peers:
            return self.cut_links([name], peers, duration_s, generator.random() < 0.8)
        if fault == "replace_node":
            return self.run_recorded("operate", ["nodes", "replace", name], action="replace")
        names = {
            "kill_all": self.names,
            "kill_all_with_late_node": self.names,
            "kill_all_headends": self.headends,
            "wipe_etcd": self.members,
            "restore_etcd": self.members,
            "kill_all_gateways": self.gateways,
            "excess_nodes": generator.sample(group_nodes, self.options.parity_count + 1),
        }.get(fault, [name])
        self.kill_processes(*names)
        if fault in ("wipe_node", "wipe_etcd", "restore_etcd", "old_disk"):
            for wiped_name in names:
                shutil.rmtree(directory / "data" / wiped_name)
        if fault == "old_disk":
            shutil.copytree(old_disk, disk)
        elif fault == "kill_node":
            shutil.rmtree(old_disk)
            shutil.copytree(disk, old_disk)
        elif fault == "corrupt_node":
            for path in [*disk.glob("positions/*"), *disk.glob("markers.log")]:
                if path.stat().st_size and generator.random() < 0.5:
                    with open(path, "r+b") as file:
                        file.seek(generator.randrange(min(path.stat().st_size, 30000)))
                        file.write(generator.randbytes(4))
        elif fault == "restore_etcd":
            self.restore_snapshot(generator)
        if fault == "kill_all_with_late_node":
            self.start_processes(*(other for other in names if other != name))
            names = [name]
        time.sleep(duration_s if fault.startswith("kill") else duration_s / 4)
        self.start_processes(*generator.sample(names, len(names)))

    def has_recovered(self):
        for address in self.cluster.headend_addresses:
            status, content = send_request(address, "GET", "/v1/status", None, self.cluster.token)
            if status != 200 or not content["groups"]:
                return False
            if any(group["redundancy"] != "full" or not group["owner"] for group in content["groups"]):
                return False
            if any(node["state"] not in ("active", "spare") for node in content["nodes"]):
                return False
            for path in ("/v1/titles", "/v1/accounts/nobody/positions"):
                if send_request(address, "GET", path, None, self.cluster.token)[0] != 200:
                    return False
        return True

    def run_fault_round(self, generator, round_number):
        nodes_by_group = collections.defaultdict(list)
        for node in poll_status(self.cluster)["nodes"]:
            if node["group"] is not None:
                nodes_by_group[node["group"]].append(node["name"])
        faults = generator.choices(self.options.faults, k=generator.choice([1, 2, 2, 3, 4]))
        if faults[0] in EXCLUSIVE_FAULTS:
            faults = faults[:1]
        elif self.options.parity_count > 1:
            faults += generator.choices(NODE_FAULTS, k=len(nodes_by_group))
        plan, fault_counts = [], collections.Counter()
        for fault in faults:
            group = generator.choice(list(nodes_by_group))
            kind = next((kind for kind in ("gateway", "headend", "etcd", "machine") if kind in fault), "node")
            names = [name for name in [*self.names, *self.machine_nodes] if kind in name]
            faulty_names = {name for entry in plan for name in self.machine_nodes.get(entry[2], [entry[2]])}
            names = nodes_by_group[group] if kind == "node" else names
            names = [name for name in names if faulty_names.isdisjoint(self.machine_nodes.get(name, [name]))]
            domains = {"node": [group], "machine": list(nodes_by_group)}.get(kind, [kind])
            max_fault_count = self.options.parity_count if kind in ("node", "machine") else 1
            has_room = all(fault_counts[domain] < max_fault_count for domain in domains)
            if has_room and not (plan and fault in EXCLUSIVE_FAULTS):
                fault_counts.update(domains)
                plan.append((random.Random(generator.random()), fault, generator.choice(names), nodes_by_group[group]))
        start, description = get_time(), [[fault, name] for _, fault, name, _ in plan]
        print("faults:", description)
        threads = [
            threading.Timer(generator.choice([0, 0.5, 2, 5]) * bool(index), self.run_guarded, [self.run_fault, *entry])
            for index, entry in enumerate(plan)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(2.5)
        has_recovered = bool(
            poll_until(lambda: self.restart_exited_processes() or self.has_recovered(), RECOVERY_TIMEOUT_S, 0.5)
        )
        self.record_event(
            "fault_round",
            start,
            faults=description,
            has_recovered=has_recovered,
            cluster_status=None if has_recovered else poll_status(self.cluster),
        )
        if has_recovered:
            time.sleep(generator.choice([1, 2, 6]))
            self.save_snapshot(round_number)
        return has_recovered

    def run_fault(self, generator, fault, name, *arguments):
        start = get_time()
        self.inject_fault(generator, fault, name, *arguments)
        self.record_event("fault", start, fault=fault, name=name)

    def save_snapshot(self, number):
        save_snapshot(self.cluster)
        (self.cluster.directory / "snapshot.db").rename(self.cluster.directory / f"snapshot-{number:04}.db")

    def run_guarded(self, function, *arguments):
        try:
            function(*arguments)
        except Exception:
            self.record_event("harness_error", get_time(), error=traceback.format_exc())

    def record_history(self):
        self.prepare_titles()
        self.cluster.down()
        ruleset = "table inet marks {\nchain output {\ntype filter hook output priority 0\n"
        for group_id in map(self.get_group_id, self.names):
            ruleset += f"ct state new meta skgid {group_id} ct mark set {group_id}\n"
        subprocess.run(["nft", "-f", "-"], input=ruleset + "}\n}\n", text=True, check=True)
        for name in self.nodes:
            shutil.copytree(self.cluster.directory / "data" / name, self.cluster.directory / f"old-{name}")
        self.start_processes(*self.names)
        time.sleep(3)
        wait_until(self.has_recovered, "start of the cluster", 60)
        time.sleep(3)
        self.save_snapshot(0)
        self.record_event("clock", get_time(), unix_s=time.time())
        workers = {
            self.run_title_writer: 2,
            self.run_title_reader: 2,
            self.run_gateway_client: 8,
            self.run_player: 8,
            self.run_limited_account: 2,
            self.run_limited_client: self.options.limited_clients,
            self.run_crowds: 1,
            self.run_cdn_client: 3,
            self.run_operator: 1,
            self.run_long_player: self.options.long_players,
            self.run_revoked_client: 1,
            self.run_long_playback: self.options.long_players,
            self.run_backend_client: 2,
            self.run_rights_client: len(RIGHTS_TITLES),
            self.run_viewing_reader: 1,
        }
        threads = []
        for function, count in workers.items():
            for index in range(count):
                generator = random.Random(f"{self.options.seed} {function.__name__} {index}")
                threads.append(
                    threading.Thread(target=self.run_guarded, args=(function, generator, index), daemon=True)
                )
                threads[-1].start()
        generator, deadline = random.Random(self.options.seed), time.monotonic() + self.options.duration_s
        round_number = 1
        while self.options.faults and time.monotonic() < deadline and self.run_fault_round(generator, round_number):
            round_number += 1
        if not self.options.faults:
            time.sleep(self.options.duration_s)
        self.stop_event.set()
        for thread in threads:
            thread.join(160)
        self.read_final_state(generator)

    def read_final_state(self, generator):
        time.sleep(3)
        for title in self.static_titles + self.mutable_titles:
            self.export_title(title)
        history = read_history(self.options.output_directory / "history.jsonl")
        starts = [event for event in history if event["operation"] in ("play", "start_playback")]
        for stream_id, account in {event.get("stream_id"): event["account"] for event in starts}.items():
            if stream_id:
                self.look_up_stream(generator, account, stream_id)
        read_viewings(self, generator)
        self.run_recorded("verify", ["verify"])
        self.record_convergence({event["account"] for event in history if "account" in event} | {*RIGHTS_TITLES})
        self.restart_exited_processes()

    def record_convergence(self, accounts):
        """After `accounts` are revoked, reservations must end, unlisted replicas disappear, and a drain finish."""

        def count_reservations():
            return sum(group["admitted_viewers"] for group in poll_status(self.cluster)["groups"])

        def list_unlisted_files():
            paths = ["/v1/titles/" + quote(title, safe="") for title in fetch_title_names(self.cluster)]
            replicas = [replica for path in paths for replica in self.cluster.call_api("GET", path)[1]["replicas"]]
            replica_ids = {replica["replica"]["replica_id"] for replica in replicas}
            holders = [node["name"] for node in poll_status(self.cluster)["nodes"] if node["group"] is not None]
            files = [path for name in holders for path in self.cluster.directory.glob(f"data/{name}/replicas/*")]
            return [f"{path.parts[-3]}/{path.name}" for path in files if path.stem[-16:] not in replica_ids]

        for account in accounts:
            self.cluster.call_api("DELETE", f"/v1/accounts/{account}/streams")
        groups = poll_status(self.cluster)["groups"]
        drained_group = max(groups, key=lambda group: group["is_draining"])["group"]
        for group in groups[: len(groups) if len(groups) > 1 else 0]:
            self.cluster.attempt("groups", "drain", group["group"], *["--cancel"] * (group["group"] != drained_group))
        checks = {
            "reservations": count_reservations,
            "files": list_unlisted_files,
            "drain": lambda: len(groups) > 1 and count_replicas(self.cluster)[drained_group],
        }
        start = get_time()
        poll_until(lambda: not any(check() for check in checks.values()), 100, 1)
        for name, check in checks.items():
            self.record_event("convergence", start, name=name, remainder=check())


class GatewayClient:
    """One account's sequential requests: links, playbacks, reports, resumes, lists and revocations."""

    def __init__(self, recorder, generator, account, has_failover, cdn_share=0.25):
        self.recorder, self.generator, self.account = recorder, generator, account
        self.cdn_share = cdn_share
        self.timeout_s = FAILOVER_TIMEOUT_S if has_failover else HANG_TIMEOUT_S
        self.gateway_index, self.links, self.playbacks = generator.randrange(2), [], []

    def call_gateway(self, operation, method, path, body=None, describe=None, **fields):
        address = self.recorder.gateway_addresses[self.gateway_index]
        status, content = self.recorder.send_recorded(
            operation, address, method, path, body, self.timeout_s, describe, account=self.account, **fields
        )
        self.gateway_index ^= status == 0
        return status, content

    def call_headend(self, operation, method, path, body=None, describe=None, **fields):
        return self.recorder.call_headend(
            self.generator, operation, method, path, body, self.timeout_s, describe, account=self.account, **fields
        )

    def report_position(self, playback, state, position_s=None):
        position_s = position_s or self.generator.randrange(44 if playback["title"].startswith("static") else 5) * 2 + 1
        body = {"position_s": position_s, "state": state}
        return self.call_gateway("report", "POST", playback["path"] + "position", body, **body, **playback["ids"])[0]

    def fetch_segment(self, playback, number=None):
        rendition = self.generator.randrange(2) if playback["title"] in ("static-0", "static-2", LONG_TITLE) else 0
        number = number or self.generator.randrange(44 if playback["title"].startswith("static") else 5)
        renditions = slice(rendition, rendition + 1)

        def describe_segment(content):
            return {"films": self.recorder.find_films_of_segment(content, renditions, number)}

        if playback["segment_map"]:
            self.fetch_unit(playback, number)
        path = playback["path"] + f"{rendition}/0/{number}.m4s"
        if playback["is_cdn"]:
            if not self.list_cdn_paths(playback):
                return
            self.fetch_edge_segment(playback, number)
            path, renditions = playback["cdn_paths"][number], slice(None)
        self.call_gateway("segment", "GET", path, None, describe_segment, number=number, **playback["ids"])

    def list_cdn_paths(self, playback):
        """Returns the segments of the playback's first variant, or an empty list if its playlists are unavailable."""
        path = playback["path"] + "master.m3u8"
        for is_variant in () if playback["cdn_paths"] else (False, True):
            status, playlist = self.call_gateway("playlist", "GET", path)
            if status != 200:
                break
            paths = [urljoin(path, uri) for uri in parse_playlist_uris(playlist)]
            path, playback["cdn_paths"] = paths[0], paths if is_variant else []
        return playback["cdn_paths"]

    def fetch_edge_segment(self, playback, number):
        def describe_segment(content):
            return {"films": self.recorder.find_films_of_segment(content, slice(None), number)}

        address, path = self.recorder.edge_address, playback["cdn_paths"][number]
        fields = {"account": self.account, "number": number, **playback["ids"]}
        self.recorder.send_recorded(
            "edge_segment", address, "GET", path, None, self.timeout_s, describe_segment, **fields
        )

    def fetch_unit(self, playback, number):
        """Asks the unit's holder or its alternate. A node's error is not final, so the event has no `status`."""
        start, nodes, track = get_time(), playback["segment_map"]["nodes"], playback["segment_map"]["track"]
        slot, path = nodes["holders"][number], f"/units/{nodes['ticket']}/{track}/{number}"
        if self.generator.random() < 0.3:
            slot, path = nodes["alternates"][number], f"{path}?avoid={1 << slot}"
        status, content = send_request(urlsplit(nodes["node_urls"][slot]).netloc, "GET", path, timeout_s=1)
        films = self.recorder.find_films_of_segment(content, slice(None), number) if status == 200 else []
        fields = {"account": self.account, "number": number, "films": films, **playback["ids"]}
        self.recorder.record_event("unit", start, status=None, node_status=status, **fields)

    def start_playback(self, link=None, title=None):
        is_link_given = bool(link)
        if not is_link_given and (not self.links or self.generator.random() < 0.3):
            is_cdn = self.generator.random() < self.cdn_share
            status, link = self.call_headend(
                "sign_link",
                "POST",
                "/v1/urls",
                {"account": self.account, "all_titles": True, "cdn": is_cdn},
                lambda link: {"link_id": link["link_id"]},
            )
            if status != 200:
                return None
            self.links.append({**link, "is_cdn": is_cdn})
        link = link if is_link_given else self.generator.choice(self.links[-2:] + self.links[-1:] * 3)
        previous = self.generator.choice(self.playbacks) if self.playbacks and self.generator.random() < 0.6 else None
        body = {"title": previous["title"] if previous else title or self.recorder.choose_title(self.generator)}
        if previous:
            body["stream_id"] = previous["ids"]["stream_id"]
        if self.generator.random() < 0.3 and not link["is_cdn"]:
            body["delivery"] = "direct"
        status, content = self.call_gateway(
            "start_playback",
            "POST",
            link["link_path"] + "playbacks",
            body,
            lambda content: {"stream_id": content["stream_id"], "position_s": content["position_s"]},
            title=body["title"],
            resumed_id=body.get("stream_id"),
            link_id=link["link_id"],
            playback=len(self.playbacks),
        )
        if status != 200:
            return None
        path = urljoin(link["link_path"], content["url"])
        self.playbacks.append(
            {
                "title": body["title"],
                "path": path,
                "segment_map": fetch_segment_map(self.call_gateway, path) if "delivery" in body else None,
                "is_cdn": link["is_cdn"],
                "cdn_paths": [],
                "ids": {"stream_id": content["stream_id"], "playback": len(self.playbacks), "title": body["title"]},
            }
        )
        return self.playbacks[-1]

    def revoke_access(self, playback):
        stream_id, link_id = playback["ids"]["stream_id"], self.generator.choice(self.links)["link_id"]
        operation, path, fields = self.generator.choice(
            [
                ("revoke_stream", f"/v1/streams/{stream_id}", {"stream_id": stream_id}),
                ("revoke_stream", f"/v1/streams/{stream_id}", {"stream_id": stream_id}),
                ("revoke_link", f"/v1/urls/{link_id}", {"link_id": link_id}),
                ("revoke_account", f"/v1/accounts/{self.account}/streams", {}),
            ]
        )
        while self.call_headend(operation, "DELETE", path, **fields)[0] not in (200, 404):
            if self.recorder.stop_event.wait(0.5):
                return

    def run_session(self):
        generator, stop_event = self.generator, self.recorder.stop_event
        for _ in range(40):
            if stop_event.wait(0.2):
                return
            if not (playback := self.start_playback()):
                continue
            for _ in range(generator.randrange(1, 25)):
                choice = generator.random()
                if stop_event.wait(generator.choice([0, 0.1, 0.3])):
                    break
                if choice < 0.3:
                    self.report_position(playback, generator.choice(["seeking", "paused", "playing", "stopped"]))
                elif choice < 0.55:
                    self.fetch_segment(playback)
                elif choice < 0.565:
                    self.revoke_access(playback)
                else:
                    stream_id = generator.choice([playback, generator.choice(self.playbacks)])["ids"]["stream_id"]
                    self.recorder.read_stream_state(generator, self.account, stream_id, self.timeout_s)
            for earlier in self.playbacks[:-1]:
                if earlier["ids"]["stream_id"] == playback["ids"]["stream_id"] and generator.random() < 0.2:
                    self.report_position(earlier, "paused")
            if generator.random() < 0.1:
                self.report_position(playback, "seeking")
                continue
            for _ in range(20):
                if self.report_position(playback, "stopped") not in (0, 503, 504) or stop_event.wait(0.5):
                    break


class StreamModel:
    """What the responses so far permit for one stream."""

    def __init__(self, event):
        self.title, self.link_id = event["title"], event.get("link_id")
        self.units = {int(event.get("start_s") or 0) // 2}  # A resume starts at one of these, or one unit earlier.
        self.abandoned_units = set()  # Of reports without a response, which a later report has superseded.
        self.revocation_time, self.may_be_revoked, self.may_be_resumed = None, False, False
        self.playback, self.active_time, self.stop_time = event.get("playback"), None, None
        self.start_time = self.use_time = self.creation_time = event["start"]
        self.earlier_units = []  # (time of replacement, a former value of `units`)
        self.resume_link_ids = set()  # The links that may have resumed the stream last.

    def replace_units(self, units, end):
        self.earlier_units.append((end, self.units))
        self.units = units


class Checker:
    """Each account has one sequential client, and each title has one sequential writer."""

    def __init__(self, history):
        self.history, self.violations, self.counts = history, [], collections.Counter()
        self.rounds, self.group_changes = self.select_events("fault_round"), self.select_events("change_groups")
        self.writes = collections.defaultdict(list)
        for event in self.select_events("write_title"):
            self.writes[event["title"]].append(event)

    def select_events(self, *operations):
        return [event for event in self.history if event["operation"] in operations]

    def select_rounds(self, start, end, margin_s=3):
        return [event for event in self.rounds if event["start"] <= end and start <= event["end"] + margin_s]

    def list_faults(self, start, end, margin_s=3):
        return {fault for event in self.select_rounds(start, end, margin_s) for fault, _ in event["faults"]}

    def check_condition(self, rule, condition, event, detail=""):
        self.counts[rule] += 1
        if not condition:
            self.violations.append(
                (rule, event, f"{detail} faults={sorted(self.list_faults(event['start'], event['end']))}")
            )

    def list_possible_films(self, title, start, end):
        """Returns the films (None if absent) that `title` may have had at some time from `start` to `end`."""
        films = {None}
        for write in self.writes[title]:
            if write["start"] <= end:
                is_complete = write["status"] == 200 and write["end"] < start
                films = {write["film"]} if is_complete else films | {write["film"]}
        return films

    def check_title_read(self, rule, event, title, films, end=None):
        expected = self.list_possible_films(title, event["start"], end or event["end"])
        self.check_condition(rule, expected & set(films), event, f"title={title} films={films} expected={expected}")

    def check_title_is_absent(self, rule, event, stream):
        """A stream's film is also gone if its title was deleted, and saved again, since the stream began."""
        if stream and DELETED_FILM_ERROR in event["error"]:
            event = {**event, "start": stream.creation_time}
        self.check_title_read(rule, event, event["title"], [None])

    def check_film_is_not_deleted(self, event, stream):
        """Only a reservation, which ends with a stop, lets a stream resume after its film's deletion."""
        if stream.stop_time is None or self.list_faults(stream.stop_time, event["end"]):
            return
        is_deleted = any(
            write["film"] is None
            and write["status"] == 200
            and stream.stop_time + 2 < write["start"] < write["end"] < event["start"]
            for write in self.writes[stream.title]
        )
        self.check_condition("POS-5 stream of a deleted film does not resume", not is_deleted, event)

    def check_titles(self):
        film_by_version, title_ids = {}, {}
        for event in self.select_events("get_title", "list_titles", "export"):
            if event["status"] not in (200, 404):
                continue
            reads = (
                {event["title"]: event}
                if "title" in event
                else {name: event["titles"].get(name, {}) for name in self.writes}
            )
            for title, read in reads.items():
                self.check_title_read("CAT-1 " + event["operation"], event, title, [read.get("film")])
                if "version" in read:
                    film = film_by_version.setdefault((read["title_id"], read["version"]), read["film"])
                    self.check_condition("CAT-1 immutable version", film == read["film"], event, title)
                    expected_id = title_ids.setdefault(title, read["title_id"])
                    self.check_condition("CAT-1 stable title id", expected_id == read["title_id"], event, title)
                    title_ids[title] = read["title_id"]

    def check_responses(self):
        for event in self.history:
            operation, status = event["operation"], event.get("status")
            if operation in ("process_exit", "harness_error"):
                self.check_condition(operation, False, event)
            if operation == "fault_round":
                self.check_condition("recovery", event["has_recovered"], event)
            if operation == "convergence":
                self.check_condition("convergence of " + event["name"], not event["remainder"], event)
            if status is None:
                continue
            self.check_condition("no hang", status != 0 or event["end"] - event["start"] < HANG_TIMEOUT_S - 1, event)
            status = 503 if operation == "edge_segment" and status == 502 else status
            status = 403 if event.get("end_kind") in ("hard_end", "unknown") and status == 401 else status
            self.check_condition("API-1 status", status in (0, 200, 403, 404, 409, 503, 504), event)
            if status == 0 and event.get("may_abort"):
                continue
            if operation in ("operate", "change_groups") or re.search(
                "resource_exhausted|no capacity|records: the account shards have moved", event.get("error", "")
            ):
                continue
            if any(
                change["start"] <= event["end"] and event["start"] <= change["end"] + 5 for change in self.group_changes
            ):
                continue
            faults = self.list_faults(event["start"], event["end"])
            if not faults:
                self.check_condition(f"available without a fault: {operation}", status not in (0, 503, 504), event)
            elif faults <= TOLERATED_FAULTS and operation != "write_title":
                self.check_condition(
                    f"available with tolerated faults: {operation}", status not in (0, 503, 504), event
                )

    def check_limits(self):
        stream_ids = {}
        for event in self.select_events("admit_limited"):
            if event["status"] in (200, 403, 404):
                expected = stream_ids.setdefault((event["account"], event["key"]), event.get("stream_id"))
                self.check_condition(
                    "ADM-3 idempotency", event["status"] == 200 and expected == event["stream_id"], event
                )
        for event in self.select_events("limit_result"):
            states, limit = event["states"], event["max_streams"]
            self.check_condition("API-6 newest streams stay", "revoked" not in states[-limit:], event)
            if self.list_faults(event["start"], event["end"]) <= TOLERATED_FAULTS:
                self.check_condition("API-6 limit", states.count("playing") <= limit, event)

    def check_position(self, rule, event, stream, position_s):
        unit = math.floor(position_s / 2 + 0.02)
        # A resume in a shorter version of a replaced title is clamped to its end; the shortest film has 6 units.
        is_clamped = not stream.title.startswith("static") and 5 <= unit <= max(stream.units)
        is_correct = bool({unit, unit + 1} & stream.units) or is_clamped
        if not is_correct and unit in stream.abandoned_units:
            rule = "POS-2 abandoned report overwrites a later one"
        self.check_condition(rule, is_correct, event, f"unit={unit} expected={stream.units}")
        if not is_correct:
            stream.units.add(unit)

    def hides_group(self, fault, round_event):
        """Returns whether `fault` keeps its head-end from learning of a group that is added during `round_event`."""
        return fault == "cut_headend_from_etcd" and any(
            change["action"] == "add"
            and round_event["start"] <= change["end"]
            and change["start"] <= round_event["end"]
            for change in self.group_changes
        )

    def check_stale_entries(self):
        for event in self.history:
            if not any(info.get("is_stale") for info in event.get("streams") or [event.get("stream", {})]):
                continue
            is_permitted = self.list_faults(event["start"], event["end"]) & GROUP_FAULTS or any(
                name == event["server"] and (fault in HEADEND_VIEW_FAULTS or self.hides_group(fault, round_event))
                for round_event in self.select_rounds(event["start"], event["end"])
                for fault, name in round_event["faults"]
            )
            self.check_condition("POS-1 stale only without the group", is_permitted, event)

    def check_stale_position(self, event, stream, info):
        """A stale entry is the last copy before the faults. The copy after a stop is final, and so not stale."""
        copy_time = event["start"]
        for round_event in reversed(self.rounds):  # Each fault that may prevent copies adds to the age.
            is_recent = round_event["start"] <= copy_time and copy_time - MAX_COPY_AGE_S <= round_event["end"]
            if is_recent and any(
                fault not in TOLERATED_FAULTS and "gateway" not in fault for fault, _ in round_event["faults"]
            ):
                copy_time = round_event["start"]
        recent_units = [units for end, units in stream.earlier_units if end >= copy_time - MAX_COPY_AGE_S]
        expected = stream.units.union(stream.abandoned_units, *recent_units)
        unit = math.floor(info["position_s"] / 2 + 0.02)
        is_clamped = not stream.title.startswith("static") and 5 <= unit <= max(expected)
        detail = f"{info['stream_id']} unit={unit} expected={expected}"
        self.check_condition("POS-1 stale position is recent", {unit, unit + 1} & expected or is_clamped, event, detail)
        if stream.stop_time is not None:
            deadline = stream.stop_time + MAX_FINAL_COPY_DELAY_S
            is_final = deadline < event["start"] and self.list_faults(stream.stop_time, deadline) <= TOLERATED_FAULTS
            self.check_condition("POS-1 stopped stream is not stale", not is_final, event, info["stream_id"])

    def check_stream_info(self, event, stream, info):
        if info["is_stale"]:
            self.check_stale_position(event, stream, info)
        else:
            self.check_position("POS-1 " + event["operation"], event, stream, info["position_s"])
        if stream.revocation_time is not None:
            self.check_condition("API-2 revocation stays", info["state"] == "revoked", event, info["stream_id"])
        elif not stream.may_be_revoked:
            self.check_condition(
                "API-5 no unrequested revocation", info["state"] != "revoked", event, info["stream_id"]
            )
            stream.may_be_revoked = info["state"] == "revoked"
        if stream.title.startswith("static"):
            self.check_condition("API-1 stream title", info["title"] == stream.title, event, info["stream_id"])

    def check_play(self, event, streams):
        units = [index for index, _ in event["units"]]
        if event["status"] == 404:
            self.check_title_is_absent("CAT-3 play of absent title", event, streams.get(event["resumed_id"]))
        if not event["stream_id"]:
            return
        stream = streams.setdefault(event["stream_id"], StreamModel(event))
        stream.start_time = event["start"]
        has_outage = bool(self.list_faults(event["start"], event["end"], 8) & OUTAGE_FAULTS)
        self.check_condition("LIB-1 no error after admission", event["status"] == 200, event)
        stalls = [time for time in event["stalls"] if not self.list_faults(time, time, 8) & OUTAGE_FAULTS]
        self.check_condition("BRIEF-1 no stall", not stalls, {**event, "units": len(units)})
        if units and not self.list_faults(event["end"] - 10, event["end"], 15) & OUTAGE_FAULTS:
            is_playing = event["end"] - event["units"][-1][1] < 5 or event["end"] - event["start"] < 45
            self.check_condition("CORE-4 long stream still plays", is_playing, {**event, "units": event["units"][-1:]})
        if not has_outage:
            first_frame_time = event["units"][0][1] if units else event["end"]
            self.check_condition("first frame within 8 s", first_frame_time - event["admission_time"] < 8, event)
        if not units:
            return
        self.check_position("POS-1 play", event, stream, units[0] * 2)
        self.check_condition("LIB-1 order", units == list(range(units[0], units[-1] + 1)), event)
        self.check_condition("BRIEF-2 played bytes", event["films"], event)
        if event["exit_status"] == 0:
            self.check_condition("BRIEF-2 normal end", units[-1] + 1 in event["unit_counts"], event)
        if not event["resumed_id"]:
            self.check_title_read(
                "CAT-3 played version", event, event["title"], event["films"], event["admission_time"]
            )
        for unit, unit_time in event["units"]:
            stream.replace_units({unit}, unit_time)
        stream.replace_units(
            set(units) if has_outage else {units[-1], units[-1] + 1} if event["exit_status"] == 0 else {units[-1]},
            event["end"],
        )

    def check_account(self, events):
        streams, link_states, playback_starts, may_have_unknown_streams = {}, {None: "valid"}, {}, False
        for event in events:
            operation, status = event["operation"], event["status"]
            stream = streams.get(event.get("stream_id") or event.get("resumed_id"))
            if operation in ("play", "start_playback") and self.list_faults(event["start"], event["end"]):
                may_have_unknown_streams = True  # A repeated admission without idempotency_key leaves a second stream.
            if operation == "play":
                self.check_play(event, streams)
            elif operation == "sign_link" and status == 200:
                link_states[event["link_id"]] = "valid"
            elif operation.startswith("revoke_"):
                self.check_condition("POS-1 stream exists", status != 404, event)
                for link_id, state in link_states.items():
                    if operation != "revoke_stream" and event.get("link_id", link_id) == link_id and state != "revoked":
                        link_states[link_id] = "revoked" if status == 200 else "unknown"
                for stream_id, model in streams.items():
                    model.may_be_revoked |= operation == "revoke_link" and event["link_id"] in model.resume_link_ids
                    is_last_link = operation == "revoke_link" and model.resume_link_ids == {event["link_id"]}
                    if is_last_link or (
                        event.get("stream_id", stream_id) == stream_id
                        and event.get("link_id", model.link_id) == model.link_id
                    ):
                        model.may_be_revoked = True
                        if status == 200 and model.revocation_time is None:
                            model.revocation_time = event["end"]
            elif operation == "start_playback":
                self.check_playback_start(event, stream, link_states[event["link_id"]])
                if status == 200:
                    stream = streams.setdefault(event["stream_id"], StreamModel(event))
                    if stream.playback in playback_starts:
                        playback_starts[stream.playback]["replacement_time"] = event["end"]
                    stream.playback, stream.may_be_resumed, stream.stop_time = event["playback"], False, None
                    stream.start_time = stream.active_time = event["start"]
                    playback_starts[event["playback"]] = {**event, "films": None}
            elif operation in ("report", "segment"):
                self.check_playback_request(event, stream, playback_starts[event["playback"]])
            elif operation == "edge_segment":
                self.check_edge_segment(event, stream, playback_starts[event["playback"]])
            elif operation == "unit":
                self.check_unit(event, stream, playback_starts[event["playback"]])
            elif operation == "lookup" and stream:
                self.check_condition("POS-1 stream exists", status != 404, event)
                if status == 200:
                    self.check_stream_info(event, stream, event["stream"])
            elif operation.startswith("list_") and status == 200:
                self.check_account_list(event, streams, may_have_unknown_streams)

    def check_playback_start(self, event, stream, link_state):
        status = event["status"]
        if link_state == "revoked" or (stream and stream.revocation_time is not None):
            self.check_condition("API-5 revoked link or stream starts nothing", status != 200, event)
        elif link_state == "valid" and not (stream and stream.may_be_revoked):
            self.check_condition("API-5 valid link works", status != 403, event)
            if status == 404:
                self.check_title_is_absent("CAT-3 playback of absent title", event, stream)
        if not stream and status == 200:
            self.check_title_read("CAT-3 admitted title exists", event, event["title"], range(CROWD_FILM + 1))
        if stream and status == 200:
            self.check_position("POS-1 gateway resume", event, stream, event["position_s"])
            self.check_film_is_not_deleted(event, stream)
            stream.resume_link_ids = {event["link_id"]}
        elif stream:
            if status in (0, 503, 504):
                stream.resume_link_ids |= {event["link_id"], None}
            stream.may_be_resumed, stream.stop_time = True, None

    def check_segment_bytes(self, rule, event, start):
        films = set(event["films"]) & (start["films"] or set(event["films"]))
        self.check_condition(rule, films, event)
        if not start["films"] and not start["resumed_id"]:
            self.check_title_read("CAT-3 playback version", start, start["title"], event["films"])
        start["films"] = films

    def check_unit(self, event, stream, start):
        if stream.revocation_time is not None:
            self.check_condition("SEC-2 revoked playback gets no unit", event["node_status"] != 200, event)
        if event["node_status"] == 200:
            self.check_segment_bytes("BRIEF-2 unit bytes", event, start)

    def check_edge_segment(self, event, stream, start):
        end_times = [end for end in (stream.revocation_time, start.get("replacement_time")) if end is not None]
        if end_times and event["start"] > min(end_times) + CDN_AUTHORIZATION_S:
            self.check_condition("CDN-1 edge refuses an ended playback", event["status"] != 200, event, f"{end_times=}")
        elif not (end_times or stream.may_be_revoked or stream.may_be_resumed):
            self.check_condition("CDN-2 edge accepts the current playback", event["status"] != 403, event)
        if event["status"] == 200:
            self.check_segment_bytes("BRIEF-2 edge bytes", event, start)
        stream.stop_time = None  # An authorization admits the stream again.

    def check_playback_request(self, event, stream, start):
        status, is_current = event["status"], event["playback"] == stream.playback
        if stream.revocation_time is not None and event["operation"] == "segment":
            self.check_condition(
                "SEC-2 revoked playback gets nothing", status != 200, event, f"revocation_time={stream.revocation_time}"
            )
        elif not is_current:
            self.check_condition("GW-2 earlier playback is rejected", status != 200, event)
        elif not (stream.may_be_revoked or stream.may_be_resumed):
            self.check_condition("GW-2 current playback is accepted", status != 403, event)
            if stream.active_time is not None and event["end"] - stream.active_time < 25:
                self.check_condition(
                    "CAT-3 admitted playback continues", "deleted" not in event.get("error", ""), event
                )
                self.check_condition("ADM-5 no refusal", "resource_exhausted" not in event.get("error", ""), event)
        faults = self.list_faults(stream.use_time, event["end"], 10)
        stream.use_time = event["start"] if status == 200 else stream.use_time
        if stream.title == LONG_TITLE and not any("gateway" in fault or fault in EXCLUSIVE_FAULTS for fault in faults):
            self.check_condition(
                "CORE-1 playback within 4 s", status == 200 and event["end"] - event["start"] < 4, event
            )
        if event["operation"] == "segment":
            stream.stop_time = None
            if status == 200:
                self.check_segment_bytes("BRIEF-2 segment bytes", event, start)
        elif is_current or status == 200:
            unit, is_stopped = event["position_s"] // 2, event["state"] == "stopped"
            # A report that follows the previous one by less than 4 s of media is not durable.
            is_durable = event["state"] in ("paused", "stopped") or not {unit, unit - 1} & stream.units
            is_durable |= stream.title == LONG_TITLE  # Its reports are 2 s apart.
            stream.replace_units({unit} if status == 200 and is_durable else stream.units | {unit}, event["end"])
            if status == 0:
                stream.abandoned_units.add(unit)
            stream.active_time = event["start"] if status == 200 and not is_stopped else None
            stream.stop_time = event["end"] if status == 200 and is_stopped else None

    def check_account_list(self, event, streams, may_have_unknown_streams):
        listed = {info["stream_id"]: info for info in event["streams"]}
        for stream_id, info in listed.items():
            self.check_condition("API-4 known stream", stream_id in streams or may_have_unknown_streams, event)
            if stream_id in streams:
                self.check_stream_info(event, streams[stream_id], info)
        if event["operation"] == "list_positions":
            ordered = sorted(streams.items(), key=lambda item: item[1].start_time)
            for title, stream_id in {stream.title: id for id, stream in ordered if "static" in stream.title}.items():
                actual = next((id for id, info in listed.items() if info["title"] == title), None)
                self.check_condition("API-4 positions omit no title", actual, event, title)
                if actual in streams and not streams[actual].may_be_resumed:
                    self.check_condition("API-4 latest stream", actual == stream_id, event, f"expected={stream_id}")
            return
        for stream_id, stream in streams.items():
            if stream.active_time is not None and event["end"] - stream.active_time < 25 and not stream.may_be_revoked:
                self.check_condition("API-4 active stream is listed", stream_id in listed, event, stream_id)
            if stream.stop_time is not None and event["start"] - stream.stop_time > 2:
                if not self.list_faults(stream.stop_time, event["end"]):
                    self.check_condition(
                        "ADM-6 stopped stream is not listed", stream_id not in listed, event, stream_id
                    )

    def check_history(self):
        self.check_titles()
        self.check_responses()
        self.check_limits()
        self.check_stale_entries()
        check_rights(self)
        check_viewings(self, OUTAGE_FAULTS)
        for outage in self.select_events("group_outage"):
            check_group_outage(self, outage)
        events_by_account = collections.defaultdict(list)
        limit_checkers = collections.defaultdict(lambda: LimitChecker(self, TOLERATED_FAULTS))
        for event in self.history:
            if event.get("account", "").startswith(ACCOUNT_PREFIX):
                limit_checkers[event["account"]].check_event(event)
            if event.get("account", "").startswith(("web-", "player-")):
                events_by_account[event["account"]].append(event)
        for events in events_by_account.values():
            self.check_account(events)
        return collections.Counter(rule for rule, _, _ in self.violations)


def read_history(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines() if line.endswith("}")]


def print_report(path, example_count):
    checker = Checker(read_history(path))
    violation_counts = checker.check_history()
    for rule, count in sorted(violation_counts.items()):
        print(f"VIOLATION {rule}: {count} of {checker.counts[rule]}")
        for _, event, detail in [entry for entry in checker.violations if entry[0] == rule][:example_count]:
            print("   ", detail, json.dumps(event, default=list)[:520])
    if crowds := checker.select_events("crowd"):
        print(f"{sum(crowd['has_partial_copy'] for crowd in crowds)} of {len(crowds)} crowds used a partial copy")
    print(
        f"expected no violation; got {len(checker.violations)} in {sum(checker.counts.values())} checks of "
        f"{len(checker.history)} events with {len(checker.select_events('fault'))} faults"
    )
    return bool(violation_counts)


def check_mutations(path):
    """Falsifies one kind of response at a time. Returns True if the checker misses any."""
    mutations = {
        "CAT-1 export": ("export", lambda event: event.update(film=-1)),
        "CAT-1 list_titles": ("list_titles", lambda event: event.get("titles", {}).pop("static-1", None)),
        "POS-1 lookup": (
            "lookup",
            lambda event: "stream" in event and event["stream"].update(position_s=event["stream"]["position_s"] + 2),
        ),
        "POS-1 gateway resume": ("start_playback", lambda event: event.update(position_s=0)),
        "POS-1 stream exists": ("lookup", lambda event: event.update(status=404)),
        "API-2 revocation stays": ("lookup", lambda event: event.get("stream", {}).update(state="stopped")),
        "API-4 positions omit no title": ("list_positions", lambda event: event.update(streams=[])),
        "API-4 active stream is listed": ("list_streams", lambda event: event.update(streams=[])),
        "API-6 newest streams stay": ("limit_result", lambda event: event["states"].reverse()),
        "API-6 only later viewers displace a viewer": ("limited_lookup", lambda event: event.update(state="revoked")),
        "API-6 limit of viewers": (
            "limited_result",
            lambda event: event.update(states=dict.fromkeys(event["states"], "playing")),
        ),
        "API-4 positions list the latest viewer": ("limited_positions", lambda event: event.update(streams=[])),
        "ADM-6 stopped stream stays stopped": (
            "limited_lookup",
            lambda event: event["start"] % 2 < 1 and event.update(state="playing"),
        ),
        "ADM-3 idempotency": ("admit_limited", lambda event: event.update(stream_id=event["start"])),
        "BRIEF-1 no stall": ("play", lambda event: event.update(stalls=[event["end"]])),
        "BRIEF-2 segment bytes": ("segment", lambda event: event.update(films=[])),
        "BRIEF-2 unit bytes": ("unit", lambda event: event.update(films=[])),
        "BRIEF-2 edge bytes": ("edge_segment", lambda event: event.update(films=[])),
        "CDN-1 edge refuses an ended playback": ("edge_segment", lambda event: event.update(status=200, films=[0])),
        "CDN-2 edge accepts the current playback": ("edge_segment", lambda event: event.update(status=403)),
        "ISO-1 other groups' viewers do not stall": ("play", lambda event: event.update(stalls=[event["end"]])),
        "ISO-2 list_positions needs no single group": ("list_positions", lambda event: event.update(status=503)),
        "ISO-3 start uses another group": ("group_outage", lambda event: event.update(end=event["end"] + 300)),
        "MOVE-1 viewer leaves a lost group": (
            "play",
            lambda event: event.update(units=event["units"][:1], stalls=list(range(round(event["end"])))),
        ),
        "MOVE-2 playback leaves a lost group": ("segment", lambda event: event.update(status=503)),
        "SEC-2 revoked playback gets no unit": ("unit", lambda event: event.update(node_status=200)),
        "POS-1 stale only without the group": ("lookup", lambda event: event.get("stream", {}).update(is_stale=True)),
        "POS-1 stopped stream is not stale": ("lookup", lambda event: event.get("stream", {}).update(is_stale=True)),
        "POS-1 stale position is recent": (
            "lookup",
            lambda event: event.get("stream", {}).update(is_stale=True, position_s=0),
        ),
        "SEC-2 revoked playback gets nothing": (
            "segment",
            lambda event: event.update(status=200, films=event.get("films", [0])),
        ),
        "RIGHTS-1 window stays": ("rights_read", lambda event: event.update(available_until_unix_s=0)),
        "RIGHTS-2 no start after an end": ("rights_start", lambda event: event.update(status=200, position_s=0)),
        "RIGHTS-3 open title starts": ("rights_start", lambda event: event.update(status=403)),
        "RIGHTS-4 position outlasts an end": ("rights_start", lambda event: event.update(position_s=0)),
        "RIGHTS-5 no media after an end": ("rights_media", lambda event: event.update(status=200)),
        "VIEW-1 one record for each stream": (
            "viewings",
            lambda event: event.update(viewings=event.get("viewings", []) * 2),
        ),
        "VIEW-2 no watched time is lost": ("viewings", lambda event: event.update(viewings=[])),
        "VIEW-3 no time is counted twice": (
            "viewings",
            lambda event: event.update(viewings=[[row[0], row[1] * 2, *row[2:]] for row in event.get("viewings", [])]),
        ),
        "LIB-1 order": ("play", lambda event: len(event["units"]) > 2 and event["units"].pop(1)),
        "no hang": ("get_title", lambda event: event.update(status=0, end=event["start"] + HANG_TIMEOUT_S)),
    }
    history = read_history(path)
    baseline, has_missed_mutation = Checker(history).check_history(), False
    for rule, (operation, mutate_event) in mutations.items():
        mutated = [copy.deepcopy(event) if event["operation"] == operation else event for event in history]
        for event in mutated:
            if event["operation"] == operation:
                mutate_event(event)
        is_detected = Checker(mutated).check_history()[rule] > baseline[rule]
        has_missed_mutation |= not is_detected
        print("detected" if is_detected else "MISSED  ", rule)
    return has_missed_mutation


def enable_client_tls(cluster, edge_address):
    """Makes send_request and etcdctl use TLS, except for the edge, which has no certificate. Returns the context."""
    os.environ["ETCDCTL_CACERT"] = str(next(cluster.directory.glob("secrets/**/ca.crt")))
    context = ssl.create_default_context(cafile=os.environ["ETCDCTL_CACERT"])
    connect_socket = http.client.HTTPConnection.connect

    def connect_with_tls(connection):
        connect_socket(connection)
        if f"{connection.host}:{connection.port}" != edge_address:
            connection.sock = context.wrap_socket(connection.sock, server_hostname=connection.host)

    http.client.HTTPConnection.connect = connect_with_tls
    cluster.headend_addresses = [address.removeprefix("https://") for address in cluster.headend_addresses]
    return context


def record_on_new_cluster(options):
    if not has_private_namespaces():
        os.execvp("unshare", make_isolated_command(sys.executable, *sys.orig_argv[1:]))
    options.output_directory.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGINT, signal.default_int_handler)  # Players must not inherit an ignored SIGINT.
    settings = {
        "headend.spare_delay_s": options.spare_delay_s,
        "headend.catalog.reclaim_delay_s": 5,
        "headend.catalog.max_storage_overhead": 1.8,
        "node.cache_mib": 4,
    }
    flag_names = (
        "groups group_size parity_count spares headends link_mbit metadata_members with_tls disks_per_machine".split()
    )
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory))
        try:
            cluster.up(settings, gateways=2, **{name: getattr(options, name) for name in flag_names})
            with run_edge(options.edge, cluster.gateway_urls) as edge_address:
                tls_context = enable_client_tls(cluster, edge_address) if options.with_tls else None
                Recorder(cluster, options, tls_context, edge_address).record_history()
        finally:
            cluster.end_processes()
            shutil.copytree(cluster.directory / "logs", options.output_directory / "logs", dirs_exist_ok=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["record", "check", "mutate"])
    parser.add_argument("history", nargs="?")
    parser.add_argument("--output-directory", type=Path)
    defaults = {
        "seed": 1,
        "duration-s": 300,
        "groups": 3,
        "group-size": 4,
        "parity-count": 1,
        "spares": 2,
        "disks-per-machine": 1,
        "headends": 3,
        "link-mbit": 100,
        "crowd-size": 0,
        "spare-delay-s": 6,
        "example-count": 2,
        "long-players": 6,
        "limited-clients": 8,
        "metadata-members": 1,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--faults", type=lambda text: list(filter(None, text.split(","))))
    parser.add_argument("--edge", choices=EDGE_KINDS, default="nginx")
    parser.add_argument("--with-tls", action="store_true")
    options = parser.parse_args()
    if options.with_tls and options.edge == "varnish":
        parser.error("--with-tls needs --edge nginx, because Varnish has no TLS for its origin")
    if options.faults is None:
        options.faults = NODE_FAULTS + CONTROL_FAULTS + EXCLUSIVE_FAULTS
        options.faults += MACHINE_FAULTS * 3 if options.disks_per_machine > 1 else []
    if options.command == "mutate":
        return check_mutations(options.history)
    if options.command == "record":
        record_on_new_cluster(options)
        options.history = options.output_directory / "history.jsonl"
    return print_report(options.history, options.example_count)


if __name__ == "__main__":
    sys.exit(main())
