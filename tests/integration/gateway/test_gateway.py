"""Admission, takeover, positions and signatures, as an HLS player sees them."""

import os
import signal
import time

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import (
    HlsClient,
    count_reservations,
    ingest_film,
    issue_url,
    look_up_stream,
    resume_playback,
    start_until_refused,
)
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import run_program


def test_only_reports_move_the_position(cluster: LocalCluster, make_film: MakeFilm) -> None:
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    stream_id = client.report_position(0.5)
    for index in range(8):
        client.fetch_body(f"0/0/{index}.m4s")
    assert look_up_stream(cluster, stream_id)["position_s"] == 0
    for position_s, state in ((11, "playing"), (5, "paused"), (7, "stopped")):
        client.report_position(position_s, state)
        assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(position_s - 1, abs=0.03)
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "stopped", "the reservation ends")


def test_seek_is_answered_only_with_the_next_segment_buffered(cluster: LocalCluster, make_film: MakeFilm) -> None:
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    pids = [node["pid"] for node in cluster.get_status()["nodes"]]
    for index in (0, 7, 4):
        client.fetch_body(f"0/0/{index}.m4s")
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert b"mdat" in client.fetch_body("0/0/5.m4s")


def test_segment_can_be_fetched_again_at_once_and_later(cluster: LocalCluster, make_film: MakeFilm) -> None:
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    for path in ("0/0/0.m4s", "0/1/0.m4s", "0/0/1.m4s"):
        expected_segment = client.fetch_body(path)
        for delay_s in (0, 1):
            time.sleep(delay_s)
            assert client.fetch_body(path) == expected_segment


@pytest.mark.sanitized
def test_another_gateway_takes_over_in_a_full_cluster(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1000}, gateways=2, link_mbit=8, with_tls=True)
    url = ingest_film(cluster, make_film(bitrate_mbit=2))
    assert url.startswith("https://")
    client = HlsClient(cluster, url)
    expected_segments = {path: client.fetch_body(path) for path in ("0/0/1.m4s", "0/1/1.m4s", "0/0/2.m4s")}
    stream_id = client.report_position(3)
    first_url, second_url = cluster.gateway_urls
    assert "gateway" not in start_until_refused(cluster, url.replace(first_url, second_url))
    kill_process(cluster.get_status()["gateways"][0]["pid"])
    client.base_url = client.base_url.replace(first_url, second_url)
    assert {path: client.fetch_body(path) for path in expected_segments} == expected_segments
    assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(2, abs=0.03)
    assert client.report_position(5) == stream_id


@pytest.mark.parametrize("setting, expected_cause", [("link_mbit", "Mbit/s link"), ("max_playbacks_per_url", "URL")])
def test_refusal_ends_when_a_player_stops(
    start_cluster: StartCluster, make_film: MakeFilm, setting: str, expected_cause: str
) -> None:
    cluster = start_cluster({f"gateway.{setting}": 4})
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    assert expected_cause in start_until_refused(cluster, url)
    client.fetch_body("0/0/5.m4s")
    client.report_position(10, "stopped")
    HlsClient(cluster, url).fetch_body("0/0/0.m4s")


def test_missing_altered_expired_and_revoked_urls_get_nothing(cluster: LocalCluster, make_film: MakeFilm) -> None:
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    link_token, playback_token = url.split("/")[-2], client.base_url.split("/")[-2]
    for token in ("none", playback_token[:-2], playback_token.swapcase(), link_token):
        assert client.send_request(f"../{token}/0/0/0.m4s").status == 401
    assert client.send_request(url.replace(link_token, playback_token)).status == 401
    assert client.send_request(url.replace("master.m3u8", "playbacks"), {"title": "other"}).status == 403
    for role, expected_status in ((None, 401), ("ingest", 403), ("backend", 200)):
        assert cluster.request("POST", "/v1/urls", {"title": "film"}, role=role).status == expected_status
    for path in ("1/0/0.m4s", "0/2/0.m4s", "0/0/8.m4s", "0/0/-1.m4s", "subtitles/0/cues.vtt"):
        assert client.send_request(path).status == 404
    assert client.send_request("position", {"position_s": "end"}).status == 400
    assert client.send_request("position", {"position_s": 1, "status": "paused"}).status == 400
    assert client.send_request(url.replace("master.m3u8", "playbacks"), {"stream": "1"}).status == 400

    cluster.request("DELETE", f"/v1/streams/{client.report_position(0)}")
    wait_until(lambda: client.send_request("0/0/0.m4s").status == 403, "the revocation applies")

    expiring_url = issue_url(cluster, "film", "--expires-in", 5)
    client = HlsClient(cluster, expiring_url)
    titles_url = expiring_url.replace("master.m3u8", "titles")
    wait_until(lambda: client.send_request(titles_url).status == 401, "the URL expires")
    assert client.send_request(expiring_url).status == 401
    assert b"mdat" in client.fetch_body("0/0/7.m4s")


def test_head_request_states_no_wrong_length(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    """RFC 9110, section 8.6."""
    cluster = start_cluster(group_size=3, spares=0)
    url = ingest_film(cluster, make_film())
    length = cluster.request("HEAD", url, role=None).headers["content-length"]
    assert length in (None, str(len(cluster.request("GET", url, role=None).body)))


def test_head_requests_reserve_nothing(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1}, group_size=3)
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    stream_id = client.report_position(0, "stopped")
    wait_until(lambda: look_up_stream(cluster, stream_id)["state"] == "stopped", "the reservation ends")
    for target in (url, url.replace("master.m3u8", "manifest.mpd"), client.base_url + "0/0/0.m4s"):
        assert cluster.request("HEAD", target, role=None).status == 200
    for path in ("0/0/8.m4s", "0/2/init.mp4", "1/0/playlist.m3u8", "0/0/film.mp4", "subtitles/0/cues.vtt"):
        assert cluster.request("HEAD", client.base_url + path, role=None).status == 404
    assert cluster.request("HEAD", client.base_url + "0/1/7.m4s", role=None).headers["content-type"] == "audio/mp4"
    assert look_up_stream(cluster, stream_id)["state"] == "stopped"
    assert cluster.request("GET", url, role=None).status == 200


def test_stopped_playbacks_count_toward_the_url_limit_again(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 2}, group_size=3)
    url = ingest_film(cluster, make_film())
    clients = []
    for _ in range(4):
        clients.append(HlsClient(cluster, url))
        clients[-1].report_position(0, "stopped")
    report = {"position_s": 0, "state": "paused"}
    assert [client.send_request("position", report).status for client in clients] == [200, 200, 503, 503]
    wait_until(lambda: count_reservations(cluster) == [2], "two reservations remain")


@pytest.mark.sanitized
def test_resume_ends_the_earlier_playback_on_every_gateway(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 2}, gateways=2, group_size=3)
    url = ingest_film(cluster, make_film())
    first_url, second_url = cluster.gateway_urls
    old_client = HlsClient(cluster, url)
    stream_id = old_client.report_position(3, "paused")
    start_until_refused(cluster, url)
    new_client, position_s = resume_playback(cluster, url, stream_id)
    assert position_s == pytest.approx(2, abs=0.03)
    new_client.report_position(11)
    for base_url, state, expected_status in (
        (old_client.base_url, "paused", 503),
        (old_client.base_url, "stopped", 403),  # It needs none of the full gateway's capacity.
        (old_client.base_url.replace(first_url, second_url), "stopped", 403),
    ):
        report = {"position_s": 3, "state": state}
        assert old_client.send_request(base_url + "position", report).status == expected_status
    assert new_client.report_position(11, "stopped") == stream_id
    assert old_client.send_request("position", report).status == 403
    assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(10, abs=0.03)


@pytest.mark.sanitized
def test_playback_moves_back_and_forth_between_gateways(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(gateways=2, group_size=3)
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    base_urls = [client.base_url.replace(cluster.gateway_url, url) for url in cluster.gateway_urls]
    for base_url, index in zip(base_urls * 3, (0, 4, 7, 1, 3, 6), strict=True):
        client.base_url = base_url
        assert b"mdat" in client.fetch_body(f"0/0/{index}.m4s")
        stream_id = client.report_position(2 * index + 1, "paused")
        assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(2 * index, abs=0.03)


def test_move_frees_the_previous_gateway(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(gateways=2, group_size=3)
    url = ingest_film(cluster, make_film())
    client = HlsClient(cluster, url)
    client.base_url = client.base_url.replace(cluster.gateway_url, cluster.gateway_urls[1])
    client.fetch_body("0/0/0.m4s")

    def count_playbacks() -> list[int]:
        return [gateway["playback_count"] for gateway in cluster.request("GET", "/v1/status").json["gateways"]]

    wait_until(lambda: count_playbacks() == [0, 1], "the first gateway frees the playback", timeout_s=15)


def test_reported_pause_keeps_the_reservation_without_the_gateway(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster({"headend.admission.reconnect_grace_s": 1}, group_size=3)
    url = ingest_film(cluster, make_film())
    stream_ids = {}
    for state in ("playing", "paused"):
        client = HlsClient(cluster, url)
        if state == "paused":  # The download's clock keeps running after this request.
            client.fetch_body("0/0/0.m4s")
        stream_ids[state] = client.report_position(1, state)
        assert look_up_stream(cluster, stream_ids[state])["state"] == state
    cluster.kill_all("gateways")
    wait_until(lambda: count_reservations(cluster) != [2], "the playing stream's reservation expires")
    time.sleep(5)
    assert [look_up_stream(cluster, stream_id)["state"] for stream_id in stream_ids.values()] == ["stopped", "paused"]


def test_second_gateway_on_the_same_port_is_refused(cluster: LocalCluster) -> None:
    config_file = cluster.directory / "config" / "gateway-0.toml"
    assert "already in use" in run_program("--config", config_file, program="stripecast-gateway", check=False).stderr
