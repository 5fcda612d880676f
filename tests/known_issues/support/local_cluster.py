"""Controls one temporary Stripecast cluster through the public CLI and HTTP API. Run from the project's root."""

import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from urllib.parse import urljoin

from tests.support.programs import PROGRAM_DIRECTORY
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.http_requests import format_response, send_request

IS_CONTROL = "--control" in sys.argv
SEGMENT_DURATION_S = 2
START_TIME = time.monotonic()


def exit_after_setup_failure(exception_type, exception, traceback):
    """Exits with status 2, because status 1 means that the fault was reproduced."""
    sys.__excepthook__(exception_type, exception, traceback)
    print(f"expected no exception; got {exception_type.__name__}:", *str(exception).split(), flush=True)
    os._exit(2)


def raise_on_signal(signal_number, _):
    """Unwinds the stack, so that the cluster is stopped and removed."""
    raise RuntimeError(f"received {signal.Signals(signal_number).name}")


sys.excepthook = exit_after_setup_failure
signal.signal(signal.SIGTERM, raise_on_signal)


def exit_with_result(is_fixed, expected, actual):
    """Prints the last line of a script, and exits with status 0 if `is_fixed`, otherwise 1."""
    print(f"expected {expected}; got", *str(actual).split(), flush=True)
    sys.exit(0 if is_fixed else 1)


def check_setup(condition, description):
    if not condition:
        raise RuntimeError(f"setup failed: {description}")


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def wait_until(predicate, timeout_s, description=None, interval_s=0.1):
    """Returns the first true result of `predicate`. After `timeout_s`, raises if `description` is set."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    if description:
        raise TimeoutError(f"setup failed: no '{description}' within timeout_s={timeout_s}")
    return None


def run_command(*arguments):
    """Returns the standard output as bytes, and raises unless the exit status is 0."""
    result = subprocess.run(list(map(str, arguments)), stdin=subprocess.DEVNULL, capture_output=True)
    check_setup(result.returncode == 0, f"{result.args}: {result.stderr.decode(errors='replace')}")
    return result.stdout


def enter_private_namespaces():
    """Re-executes the script in new mount and network namespaces, with only a loopback interface."""
    namespace_ids = [os.readlink(f"/proc/self/ns/{kind}") for kind in ("mnt", "net")]
    parent_ids = os.environ.pop("STRIPECAST_CASE_PARENT_NAMESPACES", "").split()
    if not parent_ids:
        command = ["unshare", "--mount", "--net", *(["--map-root-user"] if os.geteuid() else [])]
        run_command(*command, "true")  # A failure of unshare after the exec would exit with status 1.
        os.environ["STRIPECAST_CASE_PARENT_NAMESPACES"] = " ".join(namespace_ids)
        os.execvp("unshare", [*command, sys.executable, "-B", *sys.argv])
    check_setup(set(namespace_ids).isdisjoint(parent_ids), f"namespace_ids={namespace_ids} are not private")
    run_command("ip", "link", "set", "lo", "up")


class Player:
    """One `stripecast play --json` process."""

    def __init__(self, cluster, title, *options):
        self.output_path = cluster.directory / f"player-{len(cluster.children)}.out"
        self.event_path = self.output_path.with_suffix(".events")
        with open(self.event_path, "w") as event_file:
            self.process = cluster.spawn_cli(
                "play", title, *options, "--json", "-o", self.output_path, stdout=subprocess.DEVNULL, stderr=event_file
            )


class Playback:
    """One admitted playback on the gateway, with its own signed link. URIs are relative to the playback's URL."""

    def __init__(self, cluster, title, **request):
        self.address, link_path = cluster.gateway_address, cluster.sign_link(title)
        status, content = send_request(self.address, "POST", link_path + "playbacks", request)
        check_setup(status == 200, f"playback of title={title}: {format_response(status, content)}")
        self.stream_id, self.path = content["stream_id"], urljoin(link_path, content["url"])

    def fetch_file(self, uri, timeout_s=10):
        return send_request(self.address, "GET", urljoin(self.path, uri), timeout_s=timeout_s)

    def fetch_required_file(self, uri):
        status, content = self.fetch_file(uri)
        check_setup(status == 200, f"uri={uri}: {format_response(status, content)}")
        return content

    def report_position(self, position_s, state):
        """Returns the id of the stream that holds the position."""
        status, content = send_request(
            self.address, "POST", self.path + "position", {"position_s": position_s, "state": state}
        )
        check_setup(status == 200, f"report of position_s={position_s}: {format_response(status, content)}")
        return content["stream_id"]

    def list_variants(self):
        """Returns the URIs of the video playlists in the master playlist."""
        variant_uris = parse_playlist_uris(self.fetch_required_file("master.m3u8"))
        check_setup(variant_uris, "master.m3u8 lists no variant")
        return variant_uris


class LocalCluster:
    """A context manager that starts a cluster with the `cluster up` options, and stops and removes it on exit."""

    def __init__(self, *options):
        check_setup((PROGRAM_DIRECTORY / "stripecast").exists(), f"no stripecast in {PROGRAM_DIRECTORY}")
        self.directory = Path(tempfile.mkdtemp(prefix="stripecast-case-"))
        self.options = [*map(str, options), "--set", "node.reserved_memory_mib=8"]
        self.children = []
        self.mount_points = []

    def __enter__(self):
        try:
            self.start_cluster(*self.options)
            self.token = self.run_cli("token", "admin", check=True).stdout.strip()
            client = self.read_config("client")
            self.headend_addresses = [url.removeprefix("http://") for url in client["headends"]]
            self.gateway_address = client.get("gateway", "").removeprefix("http://")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop_cluster()
        for child in self.children:
            child.kill()
            child.wait()
        for mount_point in self.mount_points:
            subprocess.run(["umount", "--lazy", mount_point], capture_output=True)
        if log_directory := os.environ.get("STRIPECAST_CASE_LOG_DIRECTORY"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_cluster(self, *options, check=True):
        self.run_cli("cluster", "up", self.directory, "--detach", *options, check=check, timeout_s=60)

    def stop_cluster(self):
        self.run_cli("cluster", "down", self.directory)

    def move_data_to_tmpfs(self, name):
        """Restarts the cluster with a tmpfs as the disk of node `name`. Call enter_private_namespaces first."""
        data_directory, backup_directory = self.directory / "data" / name, self.directory / f"{name}-backup"
        self.stop_cluster()
        data_directory.rename(backup_directory)
        data_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=64m", "none", data_directory)
        self.mount_points.append(data_directory)
        shutil.copytree(backup_directory, data_directory, dirs_exist_ok=True)
        self.start_cluster()
        return data_directory

    def read_config(self, name):
        return tomllib.loads((self.directory / f"config/{name}.toml").read_text())

    def build_command(self, *arguments):
        return [PROGRAM_DIRECTORY / "stripecast", "--cluster", self.directory, *map(str, arguments)]

    def run_cli(self, *arguments, check=False, timeout_s=90):
        try:
            result = subprocess.run(self.build_command(*arguments), capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "", f"no exit within timeout_s={timeout_s}")
        if check and result.returncode:
            raise RuntimeError(f"setup failed: {arguments}: {result.stderr}")
        return result

    def spawn_cli(self, *arguments, **options):
        self.children.append(child := subprocess.Popen(self.build_command(*arguments), **options))
        return child

    def call_api(self, method, path, body=None, timeout_s=10):
        for address in self.headend_addresses:
            status, content = send_request(address, method, path, body, self.token, timeout_s)
            if status:
                break
        return status, content

    def get_status(self):
        status, content = self.call_api("GET", "/v1/status")
        return content if status == 200 else {"groups": [], "nodes": [], "events": []}

    def list_titles(self):
        status, content = self.call_api("GET", "/v1/titles")
        check_setup(status == 200, f"title listing: {format_response(status, content)}")
        return [title["name"] for title in content["titles"]]

    def sign_link(self, title):
        status, content = self.call_api("POST", "/v1/urls", {"title": title})
        check_setup(status == 200, f"link for title={title}: {format_response(status, content)}")
        return content["link_path"]

    def fill_group(self, title, duration_s):
        """Admits streams of `title` until 60 consecutive requests are refused. Each reservation lasts 30 s."""
        refusal_count = 0
        for index in range(2000):
            request = {"title": title, "has_prefix_xor": True, "start_s": index * 37 % duration_s}
            status, content = self.call_api("POST", "/v1/streams", request)
            check_setup(status in (200, 503), f"admission of {request}: {format_response(status, content)}")
            refusal_count = refusal_count + 1 if status == 503 else 0
            if refusal_count == 60:
                return
        raise RuntimeError("setup failed: the group still admits streams after 2000 requests")

    def list_group_nodes(self, group):
        return [node["name"] for node in self.get_status()["nodes"] if node["group"] == group]

    def list_replica_groups(self, title):
        status, content = self.call_api("GET", f"/v1/titles/{title}")
        return sorted(replica["replica"]["group"] for replica in content["replicas"]) if status == 200 else None

    def wait_for_redundancy(self, group_count, timeout_s=60):
        wait_until(
            lambda: [(group["redundancy"], group["has_stale_address"]) for group in self.get_status()["groups"]]
            == [("full", False)] * group_count,
            timeout_s,
            f"{group_count} groups with full redundancy",
        )

    def get_process_id(self, name):
        """Returns the id of the process that holds this cluster's lock file for `name`, or None."""
        with open(self.directory / f"run/{name}.lock") as lock_file:
            lock = fcntl.fcntl(lock_file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        lock_type, _, _, _, process_id = struct.unpack("hhqqi4x", lock)
        return None if lock_type == fcntl.F_UNLCK else process_id

    def signal_process(self, name, signal_number):
        if process_id := self.get_process_id(name):
            os.kill(process_id, signal_number)

    def kill_processes(self, *names):
        for name in names:
            self.signal_process(name, signal.SIGKILL)
        wait_until(lambda: not any(map(self.get_process_id, names)), 10, f"exit of {names}", 0.005)
        time.sleep(0.05)

    def start_processes(self, *names):
        """Returns when each process holds its lock file or has exited."""
        first_child_index = len(self.children)
        launcher = (
            "import fcntl, os, sys; descriptor = os.open(sys.argv[1], os.O_WRONLY); "
            "os.set_inheritable(descriptor, True); fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB); "
            "os.execvp(sys.argv[2], sys.argv[2:])"
        )
        for name in names:
            kind = name.rsplit("-", 1)[0]
            command = (
                ["etcd", "--config-file", self.directory / f"config/{name}.json"]
                if kind == "etcd"
                else [PROGRAM_DIRECTORY / f"stripecast-{kind}", "--config", self.directory / f"config/{name}.toml"]
            )
            with open(self.directory / f"logs/{name}.log", "a") as log_file:
                self.children.append(
                    subprocess.Popen(
                        [sys.executable, "-S", "-c", launcher, f"{name}.lock", *command],
                        cwd=self.directory / "run",
                        stdin=subprocess.DEVNULL,
                        stdout=log_file,
                        stderr=log_file,
                    )
                )
        for name, child in zip(names, self.children[first_child_index:]):
            wait_until(lambda: self.get_process_id(name) or child.poll() is not None, 10, f"start of {name}", 0.005)

    def wipe_etcd(self):
        self.kill_processes("etcd-0")
        shutil.rmtree(self.directory / "data/etcd-0")
        self.start_processes("etcd-0")

    def save_etcd_snapshot(self):
        etcd = self.read_config("headend-0")["etcd"]
        subprocess.run(
            [
                "etcdctl",
                "--endpoints",
                etcd["endpoints"][0],
                "--user",
                f"root:{etcd['password']}",
                "snapshot",
                "save",
                self.directory / "snapshot.db",
            ],
            check=True,
            capture_output=True,
            timeout=20,
        )

    def restore_etcd_snapshot(self, delay_s=0):
        """Follows 'Restore etcd' in docs/runbooks.md, and repeats `catalog restore` until it succeeds or 30 s pass.

        The first `catalog restore` runs `delay_s` after the start of the head-ends.
        """
        headends = [f"headend-{index}" for index in range(len(self.headend_addresses))]
        self.kill_processes(*headends, "etcd-0")
        shutil.rmtree(self.directory / "data/etcd-0")
        subprocess.run(
            [
                "etcdctl",
                "snapshot",
                "restore",
                self.directory / "snapshot.db",
                "--name",
                "etcd-0",
                "--data-dir",
                self.directory / "data/etcd-0",
                "--initial-cluster",
                "etcd-0=unix://etcd-0:0",
                "--initial-advertise-peer-urls",
                "unix://etcd-0:0",
            ],
            check=True,
            capture_output=True,
        )
        self.start_processes("etcd-0")
        time.sleep(1)
        self.start_processes(*headends)
        time.sleep(delay_s)
        deadline = time.monotonic() + 30
        while (result := self.run_cli("catalog", "restore")).returncode and time.monotonic() < deadline:
            time.sleep(0.1)
        return result

    def generate_film(self, file_name, duration_s, bitrate_mbit, seed):
        path = self.directory / file_name
        run_command("scripts/generate-film", path, duration_s, bitrate_mbit, seed, "160x90")
        return path

    def run_ffmpeg(self, arguments):
        """Runs FFmpeg in the cluster's directory with the space-separated `arguments`; returns its standard output."""
        return run_command("env", "--chdir", self.directory, "ffmpeg", "-v", "error", "-y", *arguments.split())

    def encode_test_pattern(self, file_name, duration_s, options=""):
        """Encodes input 0 (25 frames/s) as H.264 and input 1 as AAC. `options` may add inputs and override codecs."""
        inputs = f"-f lavfi -i testsrc2=duration={duration_s}:size=320x180"
        inputs += f" -f lavfi -i sine=duration={duration_s}:sample_rate=48000"
        video_options = "" if "-c:v" in options else "-c:v libx264 -g 50 -sc_threshold 0"
        self.run_ffmpeg(f"{inputs} {options} {video_options} -c:a aac {file_name}")
        return self.directory / file_name

    def attempt_ingest(self, *arguments):
        """Returns (is_saved, output without the cluster's directory) of an ingest that may be refused."""
        result = self.run_cli("ingest", *arguments)
        output = (result.stderr + result.stdout).replace(f"{self.directory}/", "").strip()
        check_setup(result.returncode in (0, 1, 2), f"ingest exited with status {result.returncode}: {output}")
        log_message(f"ingest: exit_status={result.returncode} output={output!r}")
        return result.returncode == 0, output

    def ingest_title(self, title, *paths_and_options):
        return json.loads(self.run_cli("ingest", *paths_and_options, "--title", title, "--json", check=True).stdout)[0]
