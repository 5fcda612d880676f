"""Common code of the scripts in sizes/: bulk requests, generated stream records and latency probes.

Run from the project's root. STRIPECAST_CASE_DIRECTORY selects the parent of the clusters' directories, such as a tmpfs.
"""

import base64
import http.client
import json
import multiprocessing
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from tests.known_issues.support.local_cluster import check_setup, run_command
from tests.support.programs import PROGRAM_DIRECTORY
from tests.support.http_requests import format_response

DAY_S = 86400
MAX_BATCH_BYTES = 600 << 10
MASK_64 = (1 << 64) - 1

if directory := os.environ.get("STRIPECAST_CASE_DIRECTORY"):
    tempfile.tempdir = directory


class ApiConnection:
    """One persistent HTTP connection."""

    def __init__(self, address, token=None, timeout_s=60):
        self.connection = http.client.HTTPConnection(address, timeout=timeout_s)
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}

    def call_api(self, method, path, body=None):
        """Returns (HTTP status, parsed JSON or bytes); the status is 0 after a transport error."""
        try:
            self.connection.request(method, path, None if body is None else json.dumps(body).encode(), self.headers)
            response = self.connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return 0, {"error": repr(error)}
        is_json = content and "json" in response.getheader("content-type", "")
        return response.status, json.loads(content) if is_json else content

    def call_required_api(self, method, path, body=None, timeout_s=60):
        """Repeats the call while it is unavailable, and returns the content of status 200."""
        deadline = time.monotonic() + timeout_s
        while (response := self.call_api(method, path, body))[0] in (0, 503, 504) and time.monotonic() < deadline:
            time.sleep(0.1)
        check_setup(response[0] == 200, f"{method} {path}: {format_response(*response)}")
        return response[1]


def encode_varint(value):
    encoded = bytearray()
    while value > 127:
        encoded.append(value & 127 | 128)
        value >>= 7
    encoded.append(value)
    return bytes(encoded)


def encode_integer(field, value):
    return encode_varint(field << 3) + encode_varint(value)


def encode_fixed64(field, value):
    return encode_varint(field << 3 | 1) + value.to_bytes(8, "little")


def encode_bytes(field, value):
    return encode_varint(field << 3 | 2) + encode_varint(len(value)) + value


def encode_stopped_stream(stream_id, link_id, account, title_number, start_unix_s, position_s, watched_s):
    """Returns a StreamRecord with the fields that `GET /v1/positions` has for a stopped playback of a gateway."""
    epoch, end_unix_ms = start_unix_s * 10**6, (start_unix_s + watched_s) * 1000
    ticket = encode_fixed64(1, stream_id) + encode_integer(2, epoch) + encode_bytes(5, account.encode())
    ticket += encode_fixed64(6, title_number) + encode_integer(7, 1) + encode_integer(16, epoch) + encode_integer(17, 1)
    ticket += encode_fixed64(30, link_id) + encode_integer(37, start_unix_s * 1000)
    viewer = encode_integer(1, epoch) + encode_fixed64(3, link_id)
    day = encode_integer(1, start_unix_s // DAY_S) + encode_integer(2, 1) + encode_integer(3, watched_s * 1000)
    viewing = encode_integer(1, start_unix_s) + encode_integer(2, watched_s * 1000) + encode_bytes(3, day)
    viewing += encode_integer(4, 1) + encode_integer(5, position_s * 1000) + encode_integer(6, end_unix_ms)
    record = encode_bytes(1, ticket) + encode_integer(2, 2) + encode_integer(4, position_s * 10**6)
    record += encode_integer(6, epoch) + encode_integer(7, epoch) + encode_integer(9, end_unix_ms)
    record += encode_integer(13, epoch) + encode_bytes(15, viewer) + encode_bytes(17, viewing)
    return record


def post_records(connection, records, title_names, is_for_shards, import_id=(1 << 52) + 1):
    """Sends `records`, a list of (title_number, StreamRecord), as `stripecast restore` does."""
    index = 0
    while index < len(records):
        parts, size, title_numbers = [], 0, set()
        while index < len(records) and size < MAX_BATCH_BYTES:
            title_number, record = records[index]
            part = encode_bytes(2, record)
            if title_number not in title_numbers:
                title_numbers.add(title_number)
                name = title_names[title_number - 1].encode()
                part += encode_bytes(1, encode_fixed64(1, title_number) + encode_bytes(2, name))
            parts.append(part)
            size, index = size + len(part), index + 1
        body = {
            "batch": base64.b64encode(b"".join(parts)).decode(),
            "import_id": import_id,
            "is_for_shards": is_for_shards,
        }
        connection.call_required_api("POST", "/v1/positions", body, timeout_s=120)


def build_crc_table():
    table = []
    for value in range(256):
        for _ in range(8):
            value = value >> 1 ^ (0xC96C5795D7870F42 if value & 1 else 0)
        table.append(value)
    return table


CRC_TABLE = build_crc_table()


def hash_account(account):
    """As MixAccountHash in shard_entry.cc: the low 12 bits are the shard, and the high 12 bits the archive's bucket."""
    value = MASK_64
    for byte in account.encode():
        value = CRC_TABLE[(value ^ byte) & 255] ^ value >> 8
    value = ((value ^ MASK_64) + 0x9E3779B97F4A7C15) & MASK_64
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & MASK_64
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & MASK_64
    return value ^ value >> 31


def import_past_streams(cluster, title_names, accounts, stream_count, group_count, seed=1):
    """Stores stopped streams of the last 30 days through `POST /v1/positions`, evenly over titles, days and accounts.

    Each has been watched for 10 s. Returns their ids.
    """
    generator, today_unix_s = random.Random(seed), int(time.time()) // DAY_S * DAY_S
    hashes, rows = {account: hash_account(account) for account in accounts}, []
    for index in range(stream_count):
        account, day_index = accounts[index % len(accounts)], index // len(title_names) % 30
        start_unix_s = today_unix_s - (day_index + 1) * DAY_S + generator.randrange(DAY_S - 7200)
        prefix = generator.getrandbits(14) << 12 | hashes[account] % 4096
        stream_id = (prefix << 24 | start_unix_s % (1 << 24)) << 14 | generator.randrange(group_count)
        title_number = index % len(title_names) + 1
        link_id = generator.getrandbits(52) << 12 | hashes[account] % 4096
        record = encode_stopped_stream(stream_id, link_id, account, title_number, start_unix_s, 2, 10)
        rows.append((stream_id, hashes[account] >> 52, title_number, record))
    rows = list({row[0]: row for row in rows}.values())
    for is_for_shards in (False, True):
        rows.sort(key=lambda row: row[is_for_shards])
        records, share = [row[2:] for row in rows], -(-len(rows) // 4)

        def post_share(index):
            connection = ApiConnection(cluster.headend_addresses[index % len(cluster.headend_addresses)], cluster.token)
            post_records(connection, records[index * share : (index + 1) * share], title_names, is_for_shards)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(post_share, range(4)))
    return [row[0] for row in rows]


def ingest_library(cluster, title_count):
    """Saves titles of about 1 kB with the load generator, and returns their names."""
    library = {"titles": title_count, "duration_s": [4, 4], "bitrate_mbit": [0.002, 0.002], "vbr_peak_ratio": 1}
    scenario_path, token_path = cluster.directory / "library.json", cluster.directory / "admin.token"
    scenario_path.write_text(json.dumps({"seed": 1, "library": library, "viewers": {"count": 1}}))
    token_path.write_text(cluster.token)
    flags = [f"--headend=http://{cluster.headend_addresses[0]}", f"--token-file={token_path}", "--titles-per-thread=32"]
    run_command(PROGRAM_DIRECTORY / "stripecast-load", "ingest", scenario_path, "--threads=2", *flags)
    return [title["name"] for title in json.loads(cluster.run_cli("--json", "titles", check=True).stdout)]


def list_owner_changes(cluster, start_unix_s):
    events = cluster.get_status()["events"]
    return [
        event["message"] for event in events if event["type"] == "owner_changed" and event["time_unix_s"] > start_unix_s
    ]


def read_main_thread_cpu_s(process_id):
    with open(f"/proc/{process_id}/task/{process_id}/schedstat") as file:
        return int(file.read().split()[0]) / 1e9


class StartProbe:
    """Starts a viewer of the next title every 0.2 s through one head-end, in a process of its own.

    It measures the longest time without a successful start, and the longest CPU time that the main thread of another
    process used while that process did not answer `/healthz`. The latter does not depend on the host's load.
    """

    def __init__(self, cluster, title_names, address, watched_name):
        context = multiprocessing.get_context("fork")
        self.stop_event, self.results = context.Event(), context.Array("d", 3)
        watched_address = cluster.read_config(watched_name)["http_listen"]
        arguments = (cluster.token, title_names, address, watched_address, cluster.get_process_id(watched_name))
        self.process = context.Process(target=self.run_threads, args=arguments, daemon=True)
        self.process.start()

    def run_threads(self, token, title_names, address, watched_address, watched_process_id):
        def start_viewers():
            connection, index = ApiConnection(address, token), 0
            while not self.stop_event.wait(0.2):
                start_time, index = time.monotonic(), index + 1
                while (
                    connection.call_api("POST", "/v1/streams", {"title": title_names[index % len(title_names)]})[0]
                    != 200
                ):
                    self.results[1] += 1
                    if self.stop_event.wait(0.1):
                        break
                self.results[0] = max(self.results[0], time.monotonic() - start_time)

        def watch_event_loop():
            connection = ApiConnection(watched_address)
            while not self.stop_event.wait(0.02):
                start_cpu_s = read_main_thread_cpu_s(watched_process_id)
                connection.call_api("GET", "/healthz")
                self.results[2] = max(self.results[2], read_main_thread_cpu_s(watched_process_id) - start_cpu_s)

        with ThreadPoolExecutor(2) as pool:
            for task in [pool.submit(start_viewers), pool.submit(watch_event_loop)]:
                task.result()

    def stop_probing(self):
        """Returns (max_start_s, failed_start_count, max_blocking_cpu_s)."""
        self.stop_event.set()
        self.process.join()
        return round(self.results[0], 1), int(self.results[1]), round(self.results[2], 2)
