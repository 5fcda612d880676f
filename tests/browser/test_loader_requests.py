"""`http_tuned` of stripecast-load makes the same requests as hls.js with the loader, also through faults."""

import json
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import dataclass
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import SEGMENT_S, open_loader_page
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import issue_url
from tests.support.load_run import LoadRun
from tests.support.polling import wait_until

UNIT_COUNT = 12
CUT_OFFSET = 30_000
# From the third unit on, each entry is what happens to the attempts for the next unit whose holder has had no fault.
UNIT_FAULTS = [["close"], ["silence"], ["409"], ["503", "503"]]


@dataclass
class Request:
    server: str  # "gateway-N" in the order of first use, or "slot-N".
    method: str
    path: str  # Without credentials.
    query: dict[str, list[str]]
    range: str | None
    body: bytes

    def get_unit(self) -> int | None:
        match = re.fullmatch(r"/units/.*/(\d+)|.*/(\d+)-\d+\.m4s", self.path)
        return int(match[1] or match[2]) if match and self.method == "GET" else None


class FaultyCluster(ExitStack):
    """A recording proxy for each server. The first gateway fails at the map, which names a holder as unavailable."""

    def __init__(self, gateway_urls: list[str], first_unit: int) -> None:
        super().__init__()
        self.requests: list[Request] = []
        self.remaining_faults = list(UNIT_FAULTS)
        self._first_unit = first_unit
        self._faults: dict[int, list[str]] = {}
        self._faulty_servers: set[str] = set()
        self._names: dict[str, str] = {}
        self._proxy_urls: dict[str, str] = {}
        self.gateway_urls = [self._get_proxy_url(url) for url in gateway_urls]

    def _get_proxy_url(self, url: str) -> str:
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                forward_request(url, self)

            do_HEAD = do_POST = do_GET

        forward_request = self._forward_request
        if url not in self._proxy_urls:
            server = self.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
            threading.Thread(target=server.serve_forever, args=(0.05,)).start()
            self.callback(server.shutdown)
            self._proxy_urls[url] = f"http://127.0.0.1:{server.server_port}"
        return self._proxy_urls[url]

    def _choose_fault(self, request: Request) -> str:
        if request.server == "gateway-0" and request.path.endswith("map.json"):
            return "503"
        unit = request.get_unit()
        if unit is None or unit < self._first_unit + 2:
            return ""
        if unit not in self._faults:
            is_due = self.remaining_faults and request.server not in self._faulty_servers | {"gateway-1"}
            self._faults[unit] = list(self.remaining_faults.pop(0)) if is_due and "avoid" not in request.query else []
            self._faulty_servers.add(request.server)
        return self._faults[unit].pop(0) if self._faults[unit] else ""

    def _rewrite_urls(self, content: bytes) -> bytes:
        body = json.loads(content)
        if "gateways" in body:
            body["gateways"] = self.gateway_urls
        if nodes := body.get("nodes"):
            self._names |= {url: f"slot-{slot}" for slot, url in enumerate(nodes["node_urls"])}
            nodes["node_urls"] = [self._get_proxy_url(url) for url in nodes["node_urls"]]
            hinted_slot = nodes["holders"][self._first_unit]
            nodes["unavailable_slots"] = 1 << hinted_slot
            self._faulty_servers.add(f"slot-{hinted_slot}")
        return json.dumps(body).encode()

    def _forward_request(self, url: str, handler: BaseHTTPRequestHandler) -> None:
        name = self._names.setdefault(url, f"gateway-{sum('gateway' in name for name in self._names.values())}")
        target, headers = urlsplit(handler.path), handler.headers
        body = handler.rfile.read(int(headers.get("Content-Length", 0)))
        path = re.sub(r"^(/\w+)/[^/]+", r"\1", target.path)
        request = Request(name, handler.command, path, parse_qs(target.query), headers.get("Range"), body)
        self.requests.append(request)
        fault = self._choose_fault(request)
        del headers["Accept-Encoding"]  # The proxy rewrites JSON.
        with closing(HTTPConnection(urlsplit(url).netloc)) as connection:
            connection.request(handler.command, handler.path, body or None, dict(headers))
            response = connection.getresponse()
            content = response.read()
        if response.status == 200 and response.getheader("content-type") == "application/json":
            content = self._rewrite_urls(content)
        if fault.isdigit():
            response.status, content = int(fault), b"{}"
        handler.send_response_only(response.status)
        for key, value in response.getheaders():
            if key.lower() not in ("content-length", "connection"):
                handler.send_header(key, value)
        handler.send_header("Content-Length", str(len(content)))
        handler.send_header("Connection", "close")
        handler.end_headers()
        handler.wfile.write(content[:CUT_OFFSET] if fault in ("close", "silence") else content)
        if fault in ("close", "silence"):
            # A browser discards the bytes that its script has not read when a connection fails.
            handler.connection.settimeout(0.5 if fault == "close" else 10)
            try:
                handler.connection.recv(1)
            except OSError:
                pass

    def list_unit_requests(self) -> list[Request]:
        units = range(self._first_unit, self._first_unit + UNIT_COUNT)
        return [request for request in self.requests if request.get_unit() in units]

    def list_reported_positions(self) -> list[float]:
        """Returns those of the units from the third on that both players play to their end."""
        reports = (json.loads(request.body) for request in self.requests if request.path.endswith("/position"))
        positions = (report["position_s"] - SEGMENT_S * self._first_unit for report in reports)
        return [position for position in positions if 2 <= position / SEGMENT_S < UNIT_COUNT - 4]

    def summarize_requests(self) -> dict[str, object]:
        units = [
            (request.server, request.path, request.query.get("avoid"), "deadline_ms" in request.query, request.range)
            for request in self.list_unit_requests()
        ]
        files = [request for request in self.requests if request.method == "GET" and request.get_unit() is None]
        opening, first_report, *_ = (request for request in self.requests if request.method == "POST")
        return {
            "units": units,
            # The init segment and the map are concurrent.
            "files": sorted((request.path, request.server) for request in files),
            "probes": sorted(request.server for request in self.requests if request.method == "HEAD"),
            "posts": [(request.path, json.loads(request.body)) for request in (opening, first_report)],
        }


def test_http_tuned_makes_the_requests_of_the_loader(
    start_cluster: StartCluster, loader_project: Path, tmp_path: Path
) -> None:
    cluster = start_cluster(gateways=2, spares=0)
    library = {"titles": 1, "duration_s": [120, 120], "ladder": None, "audio_tracks": 0, "vbr_peak_ratio": 1}
    viewers = {"count": 1, "players": {"http_tuned": 1}}
    run = LoadRun(tmp_path / "run", duration_s=UNIT_COUNT * SEGMENT_S, library=library, viewers=viewers)
    flags = run.ingest_library(cluster)
    # The seed decides where the viewer starts.
    trial = LoadRun(tmp_path / "trial", duration_s=1, library=library, viewers=viewers)
    trial.play_and_check("play", *flags, f"--gateway={cluster.gateway_url}")
    first_unit = int(trial.list_events("request")[0][1])
    url = issue_url(cluster, cluster.list_title_names()[0])
    with (
        FaultyCluster(cluster.gateway_urls, first_unit) as tuned,
        FaultyCluster(cluster.gateway_urls, first_unit) as real,
        open_loader_page(loader_project, EmulatedNetwork(rate_mbit=1000, round_trip_s=0)) as page,
        ThreadPoolExecutor() as pool,
    ):
        report = pool.submit(run.play_and_check, "play", *flags, *(f"--gateway={url}" for url in tuned.gateway_urls))
        page.start_playback(
            "hls", url.replace(cluster.gateway_url, real.gateway_urls[0]), startSeconds=first_unit * SEGMENT_S
        )
        last_unit = first_unit + UNIT_COUNT - 1
        wait_until(lambda: any(request.get_unit() == last_unit for request in real.requests), "the last unit", 60)
        assert report.result()["failures"] == []
    assert tuned.remaining_faults == [] and report.result()["reconstructed_units"] >= 4
    assert report.result()["max_sender_switches"] >= 6
    assert tuned.summarize_requests() == real.summarize_requests()
    assert tuned.list_reported_positions() == pytest.approx(real.list_reported_positions(), abs=0.5)
    for requests in zip(tuned.list_unit_requests(), real.list_unit_requests()):
        # Nodes take an earlier deadline for 3 s.
        tuned_ms, real_ms = (max(3000, int(request.query.get("deadline_ms", ["0"])[0])) for request in requests)
        assert tuned_ms == pytest.approx(real_ms, abs=1000), requests
