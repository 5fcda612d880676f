"""Helpers for the scripts about streams, accounts, rights and viewing records."""

import os
import struct
import time
from urllib.parse import quote, urljoin

from tests.known_issues.support.local_cluster import LocalCluster, check_setup, run_command, wait_until
from tests.support.gateway_playback import parse_playlist_uris
from tests.support.http_requests import format_response, send_request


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
