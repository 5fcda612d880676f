"""Helpers for the scripts about streams, accounts, rights and viewing records."""

import contextlib
import os
import queue
import socket
import struct
import threading
import time
from urllib.parse import quote, urljoin

from tests.known_issues.support.local_cluster import (
    LocalCluster,
    check_setup,
    format_response,
    parse_playlist_uris,
    run_command,
    send_request,
    wait_until,
)


class ReportingPlayback:
    """A gateway playback that sends numbered reports. `response` is that of its start or resume."""

    def __init__(self, cluster, link, **request):
        self.address, self.sequence = cluster.gateway_address, 0
        self.status, self.response = send_request(self.address, "POST", link["link_path"] + "playbacks", request)
        if self.status == 200:
            self.stream_id, self.position_s = self.response["stream_id"], self.response["position_s"]
            self.path = urljoin(link["link_path"], self.response["url"])

    def send_report(self, state, position_s=None):
        self.sequence += 1
        self.position_s = self.position_s if position_s is None else position_s
        body = {"position_s": self.position_s, "state": state, "sequence": self.sequence}
        return send_request(self.address, "POST", self.path + "position", body, timeout_s=30)

    def store_report(self, state, position_s=None):
        status, content = self.send_report(state, position_s)
        check_setup(status == 200, f"report of state={state}: {format_response(status, content)}")

    def play_media(self, duration_s):
        """Reports `playing` once a second, in real time."""
        start_time, start_s = time.monotonic(), self.position_s
        for second in range(duration_s + 1):
            time.sleep(max(0, start_time + second - time.monotonic()))
            self.store_report("playing", start_s + second)

    def fetch_file(self, uri, timeout_s=30):
        return send_request(self.address, "GET", urljoin(self.path, uri), timeout_s=timeout_s)

    def list_segment_uris(self, variant_index=0):
        status, content = self.fetch_file("master.m3u8")
        check_setup(status == 200, f"master.m3u8: {format_response(status, content)}")
        playlist_uri = urljoin(self.path, parse_playlist_uris(content)[variant_index])
        return [urljoin(playlist_uri, uri) for uri in parse_playlist_uris(self.fetch_file(playlist_uri)[1])]


class AccountCluster(LocalCluster):
    def call_required(self, method, path, body=None, timeout_s=30):
        """Repeats the call for up to `timeout_s` while it is unavailable, and returns the content of status 200."""
        deadline = time.monotonic() + timeout_s
        while (response := self.call_api(method, path, body))[0] in (0, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        check_setup(response[0] == 200, f"{method} {path}: {format_response(*response)}")
        return response[1]

    def sign_url(self, title, **fields):
        return self.call_required("POST", "/v1/urls", {"title": title, **fields})

    def start_playback(self, link, timeout_s=30, **request):
        deadline = time.monotonic() + timeout_s
        while (playback := ReportingPlayback(self, link, **request)).status == 503 and time.monotonic() < deadline:
            time.sleep(0.3)
        check_setup(playback.status == 200, f"start: {format_response(playback.status, playback.response)}")
        return playback

    def get_stream(self, stream_id):
        return self.call_required("GET", f"/v1/streams/{stream_id}")

    def list_active_streams(self, account):
        return self.call_required("GET", f"/v1/accounts/{quote(account, safe='')}/streams")["streams"]

    def list_positions(self, account):
        return self.call_required("GET", f"/v1/accounts/{quote(account, safe='')}/positions")["streams"]

    def list_viewings(self, query=""):
        return self.call_required("GET", f"/v1/viewings{query}")["viewings"]

    def list_totals(self, query=""):
        return self.call_required("GET", f"/v1/viewing-totals{query}")["totals"]

    def prepare_replicas(self, title, replica_count):
        self.run_cli("titles", "prepare", title, "--replicas", replica_count, check=True)
        wait_until(lambda: len(set(self.list_replica_groups(title))) >= replica_count, 30, f"replicas of {title}")

    def get_group(self, group):
        return next((entry for entry in self.get_status()["groups"] if entry["group"] == group), {})

    def kill_group(self, group):
        """Kills all nodes of `group`, waits until the status shows that, and returns their names."""
        names = self.list_group_nodes(group)
        self.kill_processes(*names)
        wait_until(lambda: self.get_group(group).get("redundancy") == "unavailable", 30, f"outage of group {group}")
        return names

    def delay_etcd_connection(self, headend_name, get_delay_s):
        """Restarts the head-end with a proxy between it and etcd."""
        etcd_address = self.read_config(headend_name)["etcd"]["endpoints"][0].removeprefix("http://")
        config_path = self.directory / f"config/{headend_name}.toml"
        proxy_address = start_delaying_proxy(etcd_address, get_delay_s)
        config_path.write_text(config_path.read_text().replace(etcd_address, proxy_address))
        self.kill_processes(headend_name)
        self.start_processes(headend_name)

    def abandon_group(self, group):
        command = ("groups", "abandon", group, "--accept-data-loss")
        wait_until(lambda: self.run_cli(*command).returncode == 0, 90, f"abandonment of group {group}", 1)


CLOCK_SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset_s;
__attribute__((constructor)) static void MapOffset(void) {
  const int descriptor = open(OFFSET_PATH, O_RDONLY);
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME && offset_s) time->tv_sec += *offset_s;
  return result;
}
"""


class WallClock:
    """The wall clock of the processes that `restart_processes` starts, as in tests/support/wall_clock.py."""

    def __init__(self, cluster, name, offset_s):
        self.cluster, self.directory = cluster, cluster.directory / f"clock-{name}"
        self.directory.mkdir()
        (self.directory / "clock.c").write_text(CLOCK_SOURCE)
        self.descriptor = os.open(self.directory / "offset", os.O_WRONLY | os.O_CREAT)
        self.set_offset(offset_s)
        definition = f'-DOFFSET_PATH="{self.directory}/offset"'
        run_command("cc", "-shared", "-fPIC", definition, "-o", self.directory / "clock.so", self.directory / "clock.c")

    def set_offset(self, offset_s):
        os.pwrite(self.descriptor, struct.pack("q", int(offset_s)), 0)

    def restart_processes(self, *names):
        self.cluster.kill_processes(*names)
        os.environ["LD_PRELOAD"] = str(self.directory / "clock.so")
        try:
            self.cluster.start_processes(*names)
        finally:
            del os.environ["LD_PRELOAD"]


def start_delaying_proxy(target_address, get_delay_s):
    """Forwards connections to `target_address`, delays each direction by `get_delay_s()`, and returns its address."""
    listener = socket.create_server(("127.0.0.1", 0))

    def receive_data(source, chunks):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                chunks.put((time.monotonic() + get_delay_s(), data))
        chunks.put((0, b""))

    def send_data(chunks, destination):
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections():
        host, port = target_address.rsplit(":", 1)
        while True:
            client = listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection((host, int(port)))
                for source, destination in ((client, server), (server, client)):
                    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    chunks = queue.Queue()
                    threading.Thread(target=receive_data, args=(source, chunks), daemon=True).start()
                    threading.Thread(target=send_data, args=(chunks, destination), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"
