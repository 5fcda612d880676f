"""Common code of the scripts in control/: slow syncs, an asynchronous HTTP client, and open-loop load."""

import asyncio
import json
import mmap
import os
import re
import resource
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter, namedtuple
from pathlib import Path
from urllib.parse import urljoin

from tests.known_issues.support.local_cluster import (
    LocalCluster,
    check_setup,
    format_response,
    run_command,
    send_request,
    wait_until,
)
from tests.support.programs import PROGRAM_DIRECTORY

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

# In a node, fdatasync and fsync sleep instead of syncing, so that the host's disk does not affect the result. A write
# of media, which is any of 64 KiB or more outside the directory `positions`, can be delayed too.
SYNC_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static struct { volatile long delay_us, call_count, write_delay_us; }* state;
__attribute__((constructor)) static void MapState(void) {
  if (strcmp(program_invocation_short_name, "stripecast-node") != 0) return;
  const int descriptor = open(STATE_PATH, O_RDWR);
  state = mmap(0, sizeof(*state), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
}
static int Sync(long number, int descriptor) {
  if (!state) return syscall(number, descriptor);
  __atomic_add_fetch(&state->call_count, 1, __ATOMIC_RELAXED);
  if (state->delay_us) usleep(state->delay_us);
  return 0;
}
int fdatasync(int descriptor) { return Sync(SYS_fdatasync, descriptor); }
int fsync(int descriptor) { return Sync(SYS_fsync, descriptor); }
ssize_t pwrite(int descriptor, const void* data, size_t length, off_t offset) {
  if (state && state->write_delay_us && length >= 65536) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof(path) - 1) > 0 && !strstr(path, "/positions/")) usleep(state->write_delay_us);
  }
  return syscall(SYS_pwrite64, descriptor, data, length, offset);
}
ssize_t pwrite64(int descriptor, const void* data, size_t length, off_t offset) {
  return pwrite(descriptor, data, length, offset);
}
"""

Response = namedtuple("Response", "status content start_time duration_s")


class ControlCluster(LocalCluster):
    """A cluster in whose nodes each sync takes the time that `set_sync_time` gives."""

    def __init__(self, *options):
        super().__init__(*options)
        if parent_directory := os.environ.get("STRIPECAST_CASE_PARENT_DIRECTORY"):
            self.directory.rmdir()
            self.directory = Path(tempfile.mkdtemp(dir=parent_directory))
        self.library_directory = tempfile.TemporaryDirectory(dir=self.directory.parent)
        directory = Path(self.library_directory.name)
        (directory / "sync.c").write_text(SYNC_SOURCE)
        (directory / "state").write_bytes(bytes(24))
        with open(directory / "state", "r+b") as state_file:
            self.sync_state = mmap.mmap(state_file.fileno(), 24)
        definition = f'-DSTATE_PATH="{directory}/state"'
        run_command("cc", "-shared", "-fPIC", definition, "-o", directory / "sync.so", directory / "sync.c")
        os.environ["LD_PRELOAD"] = str(directory / "sync.so")

    def __exit__(self, *arguments):
        super().__exit__(*arguments)
        os.environ.pop("LD_PRELOAD", None)
        self.library_directory.cleanup()

    def set_sync_time(self, duration_s):
        struct.pack_into("q", self.sync_state, 0, round(duration_s * 1e6))

    def set_media_write_time(self, duration_s):
        struct.pack_into("q", self.sync_state, 16, round(duration_s * 1e6))

    def count_syncs(self):
        return struct.unpack_from("q", self.sync_state, 8)[0]

    def measure_sync_rate(self, duration_s):
        """Returns the syncs per second of all nodes together."""
        first_count = self.count_syncs()
        time.sleep(duration_s)
        return (self.count_syncs() - first_count) / duration_s

    def call_required(self, method, path, body=None, timeout_s=30):
        """Repeats the call for up to `timeout_s` while it is unavailable, and returns the content of status 200."""
        deadline = time.monotonic() + timeout_s
        while (response := self.call_api(method, path, body))[0] in (0, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        check_setup(response[0] == 200, f"{method} {path}: {format_response(*response)}")
        return response[1]

    def sign_url(self, title, **fields):
        return self.call_required("POST", "/v1/urls", {"title": title, **fields})

    def prepare_replicas(self, title, replica_count):
        self.run_cli("titles", "prepare", title, "--replicas", replica_count, check=True)
        wait_until(lambda: len(set(self.list_replica_groups(title))) >= replica_count, 30, f"replicas of {title}")

    def count_reservations(self):
        return sum(group["admitted_viewers"] for group in self.get_status()["groups"])

    def get_gateway_address(self, index):
        return self.read_config(f"gateway-{index}")["listen"]

    def read_usage(self, name):
        """Returns (CPU seconds, RSS in MiB) of the process `name`."""
        fields = Path(f"/proc/{self.get_process_id(name)}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / 100, int(fields[21]) / 256


def read_metrics(address):
    status, content = send_request(address, "GET", "/metrics")
    check_setup(status == 200, f"metrics of {address}: {format_response(status, content)}")
    return {name: float(value) for name, value in re.findall(r"^([^#\n].*) (\S+)$", content.decode(), re.M)}


class HttpClient:
    """HTTP/1.1 with a pool of connections. A request that times out closes its connection, and has status 0."""

    def __init__(self, address, token=None):
        self.address, self.idle_connections = address, []
        self.headers = f"Host: {address}\r\n" + (f"Authorization: Bearer {token}\r\n" if token else "")

    async def send(self, method, path, body=None, timeout_s=30):
        start_time = time.monotonic()
        try:
            async with asyncio.timeout(timeout_s):
                status, content = await self._exchange(method, path, body)
        except (OSError, EOFError, TimeoutError) as error:
            status, content = 0, {"error": repr(error)}
        return Response(status, content, start_time, time.monotonic() - start_time)

    async def _exchange(self, method, path, body):
        while self.idle_connections and self.idle_connections[-1][0].at_eof():
            self.idle_connections.pop()[1].close()
        if self.idle_connections:
            reader, writer = self.idle_connections.pop()
        else:
            reader, writer = await asyncio.open_connection(*self.address.rsplit(":", 1), limit=1 << 20)
        try:
            payload = "" if body is None else json.dumps(body)
            head = f"{method} {path} HTTP/1.1\r\n{self.headers}Content-Length: {len(payload)}\r\n\r\n"
            writer.write((head + payload).encode())
            status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
            headers = {name.lower(): value.strip() for name, value in (line.split(":", 1) for line in lines)}
            content = await reader.readexactly(0 if method == "HEAD" else int(headers.get("content-length", 0)))
        except BaseException:
            writer.close()
            raise
        writer.close() if headers.get("connection") == "close" else self.idle_connections.append((reader, writer))
        is_json = content and "json" in headers.get("content-type", "")
        return int(status_line.split()[1]), json.loads(content) if is_json else content


async def run_at_rate(rate, duration_s, function):
    """Starts `function(index)` `rate` times a second, whether or not earlier calls have ended. Returns the results."""
    start_time, tasks = time.monotonic(), []
    for index in range(round(rate * duration_s)):
        if (delay_s := start_time + index / rate - time.monotonic()) > 0 or index % 20 == 0:
            await asyncio.sleep(max(0, delay_s))
        tasks.append(asyncio.create_task(function(index)))
    return await asyncio.gather(*tasks)


async def run_concurrently(concurrency, items, function):
    """Returns `function(item)` for each item, with at most `concurrency` calls in progress."""
    semaphore = asyncio.Semaphore(concurrency)

    async def run_item(item):
        async with semaphore:
            return await function(item)

    return await asyncio.gather(*map(run_item, items))


def get_percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else float("nan")


def summarize_responses(responses):
    """Returns the count of each kind of response, and the median and p99 duration of those with status 200."""
    kinds = Counter(
        re.sub(r"[0-9a-f]{8,}|\d+(?!\d* \()", "N", format_response(*entry[:2]))[:150] for entry in responses
    )
    durations = [entry.duration_s for entry in responses if entry.status == 200]
    median_s, p99_s = get_percentile(durations, 0.5), get_percentile(durations, 0.99)
    return f"{dict(kinds.most_common(4))} median_s={median_s:.3f} p99_s={p99_s:.3f}".replace("HTTP N", "HTTP 200")


async def start_playback(client, link, **request):
    """Returns (response of the start, path of the playback or None)."""
    response = await client.send("POST", link["link_path"] + "playbacks", request)
    return response, urljoin(link["link_path"], response.content["url"]) if response.status == 200 else None


class GatewayPlayback:
    """A playback of a new URL. `response` is that of its start; `path` is None if that was refused."""

    def __init__(self, address, link):
        self.address, self.sequence = address, 0
        self.response = send_request(address, "POST", link["link_path"] + "playbacks", {})
        self.path = urljoin(link["link_path"], self.response[1]["url"]) if self.response[0] == 200 else None

    def fetch_segment(self, index, timeout_s=30):
        return send_request(self.address, "GET", urljoin(self.path, f"0/0/{index}.m4s"), timeout_s=timeout_s)

    def send_report(self, state, position_s=0):
        self.sequence += 1
        body = {"position_s": position_s, "state": state, "sequence": self.sequence}
        return send_request(self.address, "POST", urljoin(self.path, "position"), body, timeout_s=30)


def ingest_film_with_poster(cluster, title, duration_s, bitrate_mbit):
    """Returns the path of the poster, as the listing of a new URL gives it, and that URL."""
    cluster.run_ffmpeg("-f lavfi -i testsrc2=size=320x180 -frames:v 1 poster.jpg")
    film = cluster.generate_film("film.mp4", duration_s, bitrate_mbit, 1)
    cluster.ingest_title(title, film, "--as-tracks", "--poster", cluster.directory / "poster.jpg")
    link = cluster.sign_url(title)
    status, content = send_request(cluster.gateway_address, "GET", link["link_path"] + "titles")
    check_setup(status == 200, f"listing: {format_response(status, content)}")
    return urljoin(link["link_path"], content["titles"][0]["poster_url"]), link


def wait_for_gateways(cluster, gateway_count):
    """Returns when each gateway has had an answer to a heartbeat that counts all others."""
    wait_until(
        lambda: [gateway["state"] for gateway in cluster.get_status()["gateways"]] == ["up"] * gateway_count,
        30,
        f"{gateway_count} gateways",
    )
    time.sleep(2.5)


def describe_gateway_loads(cluster):
    return ", ".join(
        f"{gateway['name']} {gateway['state']} "
        f"{gateway.get('reserved_mbit', 0):.0f}/{gateway.get('capacity_mbit', 0):.0f}"
        for gateway in cluster.get_status()["gateways"]
    )


class ViewerLoad:
    """Viewers of `stripecast-load` on `cluster`, whose histories the project's checker judges."""

    def __init__(self, cluster, duration_s, viewer_count, players=None, title_count=4, **viewer_fields):
        self.cluster, self.directory = cluster, cluster.directory / "load"
        (self.directory / "histories").mkdir(parents=True)
        self.scenario_path = self.directory / "scenario.json"
        viewers = {
            "count": viewer_count,
            "ramp_s": 8,
            "zipf_exponent": 0.1,
            "session_mean_s": 1e9,
            "slow_fraction": 0,
            "seeks_per_minute": 0,
            "pauses_per_minute": 0,
            "players": players or {"library": 1.0},
        }
        scenario = {
            "name": "control",
            "seed": 1,
            "duration_s": duration_s,
            "measure_from_s": 10,
            "cluster": {"groups": 1, "group_size": 5, "spares": 0, "headends": 1, "link_mbit": 10000, "gateways": 1},
            "library": {
                "titles": title_count,
                "duration_s": [1200, 1200],
                "bitrate_mbit": [0.05, 0.05],
                "vbr_peak_ratio": 1.5,
                "audio_tracks": 0,
            },
            "viewers": {**viewers, **viewer_fields},
        }
        self.scenario_path.write_text(json.dumps(scenario))
        (self.directory / "token").write_text(cluster.token)
        self.flags = [f"--headend=http://{address}" for address in cluster.headend_addresses]
        self.flags.append(f"--token-file={self.directory}/token")
        run_command(PROGRAM_DIRECTORY / "stripecast-load", "ingest", self.scenario_path, *self.flags)
        run_command(
            PROGRAM_DIRECTORY / "stripecast-load", "checksums", self.scenario_path, "-o", self.directory / "library.bin"
        )

    def start(self):
        command = [
            PROGRAM_DIRECTORY / "stripecast-load",
            "play",
            self.scenario_path,
            "-o",
            self.directory / "histories/0.log",
        ]
        command += self.flags + [f"--gateway=http://{self.cluster.gateway_address}"] * bool(
            self.cluster.gateway_address
        )
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.cluster.children.append(self.process)
        self.start_time = time.monotonic()

    def wait_for_report(self):
        check_setup(self.process.wait() == 0, f"stripecast-load exited with status {self.process.returncode}")
        result = subprocess.run([sys.executable, "-B", "-m", "tools.checker", self.directory], capture_output=True)
        self.summary = result.stderr.decode()
        check_setup(result.stdout, f"checker: {self.summary}")
        return json.loads(result.stdout)


class TlsViewerLoad:
    """A context manager for one group of 8 nodes with TLS on one core, and library viewers on three other cores."""

    SHARD_COUNT = 3

    def __init__(self, viewer_count, ramp_s, duration_s):
        self.cores = sorted(os.sched_getaffinity(0))
        check_setup(len(self.cores) >= 4, "the script needs 4 cores")
        self.scenario = {
            "name": "control",
            "seed": 1,
            "duration_s": duration_s,
            "measure_from_s": ramp_s,
            "cluster": {"groups": 1, "group_size": 8, "spares": 0, "headends": 1, "link_mbit": 10000},
            "library": {"titles": 1, "duration_s": [6000, 6000], "bitrate_mbit": [0.05, 0.05], "vbr_peak_ratio": 1.5},
            "viewers": {
                "count": viewer_count,
                "ramp_s": ramp_s,
                "zipf_exponent": 0.1,
                "session_mean_s": 1e9,
                "slow_fraction": 0,
                "seeks_per_minute": 0,
                "pauses_per_minute": 0,
            },
        }

    def __enter__(self):
        os.sched_setaffinity(0, self.cores[:1])
        options = ("--group-size", 8, "--spares", 0, "--gateways", 0, "--link-mbit", 10000, "--with-tls")
        self.cluster = cluster = ControlCluster(*options).__enter__()
        try:
            os.sched_setaffinity(0, self.cores[1:])
            for name in ("headend-0", "etcd-0"):
                run_command("taskset", "-apc", ",".join(map(str, self.cores[1:])), cluster.get_process_id(name))
            self.directory = cluster.directory / "load"
            (self.directory / "histories").mkdir(parents=True)
            (self.directory / "scenario.json").write_text(json.dumps(self.scenario))
            (self.directory / "token").write_text(cluster.token)
            self.flags = [f"--headend={cluster.headend_addresses[0]}", f"--token-file={self.directory}/token"]
            self.flags += ["--tls=always", f"--ca-file={next(cluster.directory.rglob('ca.crt'))}"]
            run_command(*self.build_command("ingest", *self.flags))
            run_command(*self.build_command("checksums", "-o", self.directory / "library.bin"))
            self.title = json.loads(cluster.run_cli("titles", "--json", check=True).stdout)[0]["name"]
        except BaseException:
            cluster.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.cluster.__exit__()

    def build_command(self, command, *flags):
        return [PROGRAM_DIRECTORY / "stripecast-load", command, self.directory / "scenario.json", *map(str, flags)]

    def start(self, start_unix_s):
        self.processes = []
        for index in range(self.SHARD_COUNT):
            flags = ["--shard-index", index, "--shard-count", self.SHARD_COUNT, "--start-time", start_unix_s]
            command = self.build_command("play", "-o", self.directory / f"histories/{index}.log", *flags, *self.flags)
            self.processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        self.cluster.children += self.processes

    def measure_node_cores(self, duration_s):
        def read_cpu_s():
            return sum(self.cluster.read_usage(f"node-{index}")[0] for index in range(8))

        first_cpu_s = read_cpu_s()
        time.sleep(duration_s)
        return (read_cpu_s() - first_cpu_s) / duration_s

    def wait_for_report(self):
        check_setup([process.wait() for process in self.processes] == [0] * self.SHARD_COUNT, "stripecast-load failed")
        result = subprocess.run([sys.executable, "-B", "-m", "tools.checker", self.directory], capture_output=True)
        self.summary = result.stderr.decode()
        check_setup(result.stdout, f"checker: {self.summary}")
        return json.loads(result.stdout)
