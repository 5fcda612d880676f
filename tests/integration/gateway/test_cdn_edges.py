"""The shipped configurations for nginx and Varnish, in front of two gateways."""

import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from urllib.parse import urljoin, urlsplit

import pytest

from tests.support.cdn import EDGE_KINDS, SECRET, CdnViewer, run_edge, send_edge_request
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import issue_url, look_up_stream
from tests.support.local_cluster import LocalCluster, Response
from tests.support.polling import wait_until
from tests.support.stream_records import sum_metric
from tests.support.title_replicas import list_replicas

AUTHORIZATION_LIFETIME_S = 10


@dataclass
class Cdn:
    cluster: LocalCluster
    address: str

    def start_viewer(self, title: str = "film", *flags: object) -> CdnViewer:
        return CdnViewer(self.cluster, self.address, issue_url(self.cluster, title, "--cdn", *flags))

    def read_title(self) -> list[bytes]:
        """Returns the files of CdnViewer.video and audio, as a gateway serves them without a CDN."""
        viewer = CdnViewer(self.cluster, self.cluster.gateway_address, issue_url(self.cluster, "film"))
        return [viewer.fetch_body(path) for path in list_files(viewer)]


@pytest.fixture(params=EDGE_KINDS)
def cdn(request: pytest.FixtureRequest, start_cluster: StartCluster, make_film: MakeFilm) -> Iterator[Cdn]:
    cluster = start_cluster({"gateway.cdn_secrets": [SECRET]}, group_size=4, spares=0, gateways=2)
    cluster.run("ingest", make_film(duration_s=40), "--title", "film", "--as-tracks")
    with run_edge(request.param, cluster.gateway_urls) as address:
        yield Cdn(cluster, address)


def list_files(viewer: CdnViewer) -> list[str]:
    return [path for paths in zip(viewer.video, viewer.audio, strict=True) for path in paths]


def test_ten_viewers_share_the_cache_through_the_death_of_a_node_and_a_gateway(cdn: Cdn) -> None:
    expected_bodies = cdn.read_title()
    viewers = [cdn.start_viewer() for _ in range(10)]
    faults = {12: "node-1", 26: "gateway-0"}
    hit_count = 0
    for index, expected_body in enumerate(expected_bodies):
        if index in faults:
            cdn.cluster.kill_processes(faults[index])
        # Each viewer causes some of the misses. No request may fail, since some players never repeat one.
        for viewer in viewers[index % 10 :] + viewers[: index % 10]:
            response = send_edge_request(cdn.address, list_files(viewer)[index])
            assert (response.status, response.body) == (200, expected_body), index
            hit_count += response.headers["x-cache"] == "HIT"
    assert hit_count == 9 * len(expected_bodies)
    assert [viewer.report_position(21, "paused") for viewer in viewers] == [200] * 10
    url = issue_url(cdn.cluster, "film", "--cdn")
    assert CdnViewer(cdn.cluster, cdn.address, url, stream_id=viewers[0].stream_id).position_s == pytest.approx(
        20, 0.01
    )


def test_viewers_play_beside_a_paused_gateway(cdn: Cdn) -> None:
    viewers = [cdn.start_viewer() for _ in range(8)]
    cdn.cluster.signal_process("gateway-0", signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(len(viewers)) as executor:
            bodies = executor.map(lambda viewer, index: viewer.fetch_body(viewer.video[index]), viewers, range(1, 9))
            assert all(b"mdat" in body for body in bodies)
    finally:
        cdn.cluster.signal_process("gateway-0", signal.SIGCONT)


def test_revoked_viewer_is_refused_within_the_lifetime_and_harms_no_other(cdn: Cdn) -> None:
    revoked, other = cdn.start_viewer(), cdn.start_viewer()
    revoked.fetch_body(revoked.video[1])
    assert cdn.cluster.request("DELETE", f"/v1/streams/{revoked.stream_id}").status == 200
    end_time = time.monotonic() + AUTHORIZATION_LIFETIME_S
    # The origin checks each miss itself, and its refusal is not stored for the file.
    assert send_edge_request(cdn.address, revoked.video[5]).status == 403
    other.fetch_body(other.video[5])

    def is_refused() -> bool:
        request_time = time.monotonic()
        status = send_edge_request(cdn.address, revoked.video[1]).status
        assert status == 403 or request_time < end_time
        return status == 403

    wait_until(is_refused, "the edge refuses the revoked viewer")
    assert {send_edge_request(cdn.address, path).status for path in list_files(revoked)} == {403}
    assert other.fetch_file(other.video[1]).headers["x-cache"] == "HIT"


def test_unauthorized_request_never_gets_a_cached_segment(cdn: Cdn, make_film: MakeFilm) -> None:
    cdn.cluster.run("ingest", make_film(seed=1), "--title", "other")
    viewer, other = cdn.start_viewer(), cdn.start_viewer("other")
    plain = CdnViewer(cdn.cluster, cdn.address, issue_url(cdn.cluster, "film"))
    path, segment = viewer.video[1], viewer.fetch_body(viewer.video[1])
    other.fetch_body(other.video[1])
    _, _, token, track, name = path.split("/")
    other_track = other.video[1].split("/")[3]
    link_token = issue_url(cdn.cluster, "film", "--cdn").split("/")[4]
    tokens = {other.token: 403, plain.token: 403, link_token: 401, token[:-2]: 401, "x": 401}
    for wrong_token, expected_status in tokens.items():
        for headers in [{"Accept": "*/*"}, {"Range": "bytes=0-99"}, {"Stripecast-Media": path}, {"If-None-Match": "*"}]:
            assert send_edge_request(cdn.address, path.replace(token, wrong_token), headers).status == expected_status
        assert send_edge_request(cdn.address, path.replace(token, wrong_token), method="HEAD").status == expected_status

    authorized_directory = f"/cdn/{other.token}/{other_track}"
    for wrong_path in (
        f"{authorized_directory}/../{track}/{name}",
        f"{authorized_directory}/..%2F{track}%2F{name}",
        f"/cdn/{other.token}/{track}/../{other_track}/{name}",
        f"{authorized_directory}/{name}?/{track}/{name}",
        f"/cdn/{other.token}/{track}/{name}?/{other_track}/{name}",
        f"/cdn//{track}/{name}",
        f"/cdn/{track}/{name}",
        f"/cdn-authorizations/{token}/{track}",
    ):
        response = send_edge_request(cdn.address, wrong_path, {"Stripecast-Media": path})
        assert response.body != segment and response.status != 204, wrong_path
    for file_name in (name, "playlist.m3u8"):
        assert send_edge_request(cdn.address, f"/cdn/{token}/{track}/{file_name}%0A").status == 404
    # None of those requests has replaced the entry.
    assert viewer.fetch_body(path) == segment


def test_edge_is_a_file_server_for_any_origin(cdn: Cdn) -> None:
    viewer = cdn.start_viewer()
    path = viewer.video[2]

    def send_request(headers: dict[str, str], query: str = "", method: str = "GET") -> Response:
        return send_edge_request(cdn.address, path + query, headers, method)

    part = send_request({"Range": "bytes=10-19", "Origin": "https://a.example"})
    whole = send_request({"Origin": "https://b.example"}, "?CMCD=bl%3D100")
    assert (part.status, part.body, whole.headers["x-cache"]) == (206, whole.body[10:20], "HIT")
    assert whole.headers.get_all("access-control-allow-origin") == ["https://b.example"]
    assert send_request({"If-None-Match": whole.headers["etag"]}).status == 304
    preflight = send_request({"Access-Control-Request-Headers": "cmcd-request"}, method="OPTIONS")
    assert (preflight.status, preflight.headers["access-control-allow-headers"]) == (204, "cmcd-request")


def test_cold_cache_fetches_each_file_once_for_concurrent_viewers(cdn: Cdn) -> None:
    expected_bodies = cdn.read_title()
    viewers = [cdn.start_viewer() for _ in range(40)]
    initial_byte_count = sum_metric(cdn.cluster, "gateways", "gateway_sent_bytes_total")

    def download_title(viewer: CdnViewer) -> bool:
        return [send_edge_request(cdn.address, path).body for path in list_files(viewer)] == expected_bodies

    with ThreadPoolExecutor(len(viewers)) as executor:
        assert all(executor.map(download_title, viewers))
    origin_byte_count = sum_metric(cdn.cluster, "gateways", "gateway_sent_bytes_total") - initial_byte_count
    assert origin_byte_count < 1.1 * sum(map(len, expected_bodies))


def test_hls_and_dash_players_share_the_cache(cdn: Cdn) -> None:
    def play_title(url: str) -> list[str]:
        command = f"ffmpeg -nostdin -v error -i {url} -map 0:v -c copy -f framecrc -"
        output = subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout
        return [line.split(",")[5] for line in output.splitlines() if line.startswith("0,")]

    expected_checksums = play_title(issue_url(cdn.cluster, "film"))
    url = f"http://{cdn.address}{urlsplit(issue_url(cdn.cluster, 'film', '--cdn')).path}"
    assert play_title(urljoin(url, "manifest.mpd")) == expected_checksums
    viewer = cdn.start_viewer()
    assert {viewer.fetch_file(path).headers["x-cache"] for path in viewer.video} == {"HIT"}
    assert play_title(url) == expected_checksums


def test_playback_continues_in_a_replaced_title_whose_new_viewers_cannot_read_it(cdn: Cdn, make_film: MakeFilm) -> None:
    expected_bodies = cdn.read_title()
    viewer = cdn.start_viewer()
    viewer.fetch_body(viewer.video[1])
    cdn.cluster.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    path = viewer.video[1].replace(viewer.token, cdn.start_viewer().token)
    assert send_edge_request(cdn.address, path).status == 403
    assert [viewer.fetch_body(path) for path in list_files(viewer)] == expected_bodies


def test_drain_moves_a_cdn_playback_but_not_a_revoked_one(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=2)
    cluster.run("ingest", make_film(), "--title", "film", "--as-tracks")
    group = list_replicas(cluster, "film")[0]["group"]
    with run_edge("nginx", cluster.gateway_urls) as address:
        cdn = Cdn(cluster, address)
        expected_bodies = cdn.read_title()
        viewer, revoked = cdn.start_viewer(), cdn.start_viewer()
        viewer.fetch_body(viewer.video[1])
        assert cluster.request("DELETE", f"/v1/streams/{revoked.stream_id}").status == 200
        cluster.run("groups", "drain", group, "--wait")
        assert look_up_stream(cluster, viewer.stream_id)["group"] != group
        assert [send_edge_request(address, path).body for path in list_files(viewer)] == expected_bodies
        assert send_edge_request(address, revoked.video[1]).status == 403


def test_nginx_reaches_gateways_with_tls(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.cdn_secrets": [SECRET]}, group_size=3, spares=0, gateways=2, with_tls=True)
    cluster.run("ingest", make_film(), "--title", "film")
    with run_edge("nginx", cluster.gateway_urls) as address:
        viewers = [Cdn(cluster, address).start_viewer() for _ in range(2)]
        assert [viewer.fetch_file(viewer.video[1]).headers["x-cache"] for viewer in viewers] == ["MISS", "HIT"]
