"""Plays every kind of player of stripecast-load from a cluster."""

import json
import re
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.load_run import LoadRun
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tools.nginx import start_nginx

MIXED_PLAYERS = {"library": 0.34, "http_tuned": 0.33, "http_default": 0.33}


@contextmanager
def start_proxy(url: str, is_refused: Callable[[str], bool]) -> Iterator[tuple[str, list[tuple[str, int]]]]:
    """Yields its URL, and each request as "METHOD PATH BODY" with its status. A refused request gets 404."""
    exchanges: list[tuple[str, int]] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request, status, content = f"{self.command} {self.path} {body.decode()}", 404, b""
            if not is_refused(request):
                with closing(HTTPConnection(urlsplit(url).netloc)) as connection:
                    connection.request(self.command, self.path, body or None, dict(self.headers))
                    response = connection.getresponse()
                    status, content = response.status, response.read()
            exchanges.append((request, status))
            self.send_response_only(status)
            self.send_header("Content-Length", str(len(content)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(content)

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", exchanges
        finally:
            server.shutdown()


def test_all_kinds_play_seek_and_resume(tmp_path: Path, start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    events = [
        {"at_s": 3, "action": "seek_burst", "fraction": 1, "over_s": 0},
        {"at_s": 8, "action": "reconnect", "fraction": 1},
    ]
    viewers = {"count": 9, "players": MIXED_PLAYERS, "accounts": 5, "max_streams": 2}
    run = LoadRun(tmp_path / "run", duration_s=11, viewers=viewers, events=events)
    flags = run.ingest_library(cluster)
    report = run.play_and_check("play", *flags, *(f"--gateway={url}" for url in cluster.gateway_urls))
    assert report["failures"] == []
    assert 0.2 < report["gateway_byte_share"] < 0.45 and report["top_quality_share"] > 0.9
    assert len(run.list_events("resume")) >= 9
    assert {fields[3] for fields in run.list_events("request")} == set(MIXED_PLAYERS)
    assert cluster.run_json("accounts", "positions", "account-4")


def test_stalled_player_resumes_in_the_unit_that_it_shows(tmp_path: Path, cluster: LocalCluster) -> None:
    # Each unit takes 5 s to arrive, so the player stalls from 7 s to 10 s.
    viewers = {"count": 2, "players": {"http_tuned": 1}, "downlink_mbit": 0.2}
    library = {"ladder": None, "audio_tracks": None, "vbr_peak_ratio": 1}
    events = [{"at_s": 9.5, "action": "reconnect", "fraction": 1}]
    run = LoadRun(tmp_path / "run", duration_s=12, viewers=viewers, library=library, events=events)
    report = run.play_and_check("play", *run.ingest_library(cluster), f"--gateway={cluster.gateway_url}")
    assert (report["stalled_viewers"], len(run.list_events("admitted")), report["position_violations"]) == (2, 4, 0)


@pytest.mark.parametrize("abandon_fraction, expected_states", [(0, {"stopped"}), (1, {"playing", "paused"})])
def test_only_abandoned_sessions_stay_active(
    tmp_path: Path, cluster: LocalCluster, abandon_fraction: float, expected_states: set[str]
) -> None:
    viewers = {"count": 3, "players": MIXED_PLAYERS, "session_mean_s": 0.2, "abandon_fraction": abandon_fraction}
    library = {"ladder": None, "audio_tracks": None}
    events = [
        {"at_s": 4, "action": "reconnect", "fraction": 1}
    ]  # Too late to happen; every player learns its stream id.
    run = LoadRun(tmp_path / "run", duration_s=4, viewers=viewers, library=library, events=events)
    run.play_and_check("play", *run.ingest_library(cluster), f"--gateway={cluster.gateway_url}")
    sessions = run.read_sessions()
    for viewer in range(3):  # One of each kind.
        assert ("abandon" if abandon_fraction else "close") in sessions[viewer, 0]
        path = f"/v1/streams/{sessions[viewer, 0]['admitted'][0]}"
        wait_until(lambda: cluster.request("GET", path).json["state"] in expected_states, "the stream has that state")


def test_default_player_opens_the_signed_url_and_reports_only_its_stop(tmp_path: Path, cluster: LocalCluster) -> None:
    viewers = {"count": 2, "players": {"http_default": 1}, "session_mean_s": 0.3}
    run = LoadRun(tmp_path / "run", duration_s=3, viewers=viewers, expect={"min": {"viewers_mean": 0}})
    flags = run.ingest_library(cluster)
    with start_proxy(cluster.gateway_url, lambda _request: False) as (url, exchanges):
        assert run.play_and_check("play", *flags, f"--gateway={url}")["failures"] == []
    starts = [request for request, _ in exchanges if " /links/" in request]
    assert starts and all(re.fullmatch(r"GET \S+/master.m3u8 ", request) for request in starts)
    assert {('"stopped"' in request, status) for request, status in exchanges if "POST" in request} == {(True, 200)}


@pytest.mark.parametrize("abandon_fraction, refuses_stops", [(0.7, False), (0, True)])
def test_unstopped_stream_displaces_no_viewer_of_its_account(
    tmp_path: Path, cluster: LocalCluster, abandon_fraction: float, refuses_stops: bool
) -> None:
    viewers = {"count": 6, "players": {"http_tuned": 1}, "session_mean_s": 2, "abandon_fraction": abandon_fraction}
    viewers |= {"accounts": 3, "max_streams": 2}
    run = LoadRun(tmp_path / "run", duration_s=6, viewers=viewers, library={"ladder": None, "audio_tracks": None})
    flags = run.ingest_library(cluster)
    with start_proxy(cluster.gateway_url, lambda request: refuses_stops and '"stopped"' in request) as (url, _):
        run.play_and_check("play", *flags, f"--gateway={url}")
    assert len(run.list_events("admitted")) > 6 and run.list_events("error") == []


@pytest.mark.parametrize(
    "changes",
    [{"expect": {"stalls_allowed": True}}, {"events": [{"at_s": 5, "action": "reconnect", "fraction": 1}]}],
    ids=["stalls_allowed", "reconnect"],
)
def test_group_of_an_http_player_is_recorded_although_a_lookup_fails(
    tmp_path: Path, cluster: LocalCluster, changes: dict[str, object]
) -> None:
    run = LoadRun(tmp_path / "run", duration_s=5, cluster={"groups": 2}, viewers={"count": 2}, **changes)
    headend_flag, token_flag = run.ingest_library(cluster)
    refused_requests: set[str] = set()

    def refuse_first_lookup(request: str) -> bool:
        is_refused = request.startswith("GET /v1/streams/") and request not in refused_requests
        refused_requests.add(request)
        return is_refused

    with start_proxy(headend_flag.removeprefix("--headend="), refuse_first_lookup) as (url, _):
        run.play_and_check("play", f"--headend={url}", token_flag, f"--gateway={cluster.gateway_url}")
    sessions = run.read_sessions()
    assert [sessions[viewer, 0].get("group") for viewer in range(2)] == [["0"], ["0"]]


def test_read_back_finds_other_samples(tmp_path: Path, cluster: LocalCluster) -> None:
    run = LoadRun(tmp_path / "run")
    flags = run.ingest_library(cluster)
    assert len(run.run_command("read-back", *flags).splitlines()) == 2
    # These titles have the same names, and differ only in their lowest rendition.
    other_run = LoadRun(tmp_path / "other", library={"ladder": [0.5, 0.26]})
    outcomes = map(json.loads, other_run.run_command("read-back", *flags, check=False).splitlines())
    assert [outcome["has_wrong_content"] for outcome in outcomes] == [True, True]


def test_shipped_nginx_configuration_hides_a_dead_gateway(tmp_path: Path, start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    run = LoadRun(tmp_path / "run", duration_s=5)
    flags = run.ingest_library(cluster)
    values = {f"gateway_{index}": urlsplit(url).netloc for index, url in enumerate(cluster.gateway_urls)}
    values |= {"listen": "@listen@", "scheme": "http"}
    template = (REPOSITORY / "packaging/nginx.conf").read_text()
    kill_process(cluster.get_status()["gateways"][0]["pid"])
    with ExitStack() as cleanup:
        address, _ = start_nginx(
            re.sub(r"@(\w+)@", lambda match: values.get(str(match[1]), ""), template), tmp_path, cleanup
        )
        report = run.play_and_check("play", *flags, f"--gateway={address}")
    assert report["failures"] == [] and not run.list_events("retry")
