"""Admission, pacing, takeover, positions and signatures, as an HLS player sees them."""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytest

from tests.cluster.fixture_types import MakeFilm, StartCluster
from tests.cluster.hls_client import HlsClient, ingest_film, issue_url
from tests.cluster.local_cluster import LocalCluster, kill_process
from tests.cluster.media_samples import AAC, H264, encode_media
from tests.cluster.polling import wait_until
from tests.cluster.programs import run_program


def look_up_stream(cluster: LocalCluster, stream_id: str) -> Any:
    return cluster.request("GET", f"/v1/streams/{stream_id}").json


def start_until_refused(cluster: LocalCluster, url: str) -> str:
    """Starts playbacks until one is refused, and returns the refusal's message."""
    while (response := cluster.request("GET", url, role=None)).status == 200:
        pass
    assert response.status == 503 and int(response.headers["retry-after"]) > 0
    return str(response.json["error"]["message"])


def test_greedy_player_is_paced_and_only_reports_move_the_position(cluster: LocalCluster, make_film: MakeFilm) -> None:
    client = HlsClient(cluster, ingest_film(cluster, make_film()))
    stream_id = client.report_position(0.5)
    start_time = time.monotonic()
    for index in range(8):
        client.fetch_body(f"0/0/{index}.m4s")
    assert time.monotonic() - start_time > (16 - 6 - 4) / 1.05  # The title, less the buffer and the initial lead.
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
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1000}, gateways=2, link_mbit=20, with_tls=True)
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
        assert cluster.request("POST", "/v1/urls", {}, role=role).status == expected_status
    for path in ("1/0/0.m4s", "0/2/0.m4s", "0/0/8.m4s", "0/0/-1.m4s", "subtitles/0/cues.vtt"):
        assert client.send_request(path).status == 404
    assert client.send_request("position", {"position_s": "end"}).status == 400

    cluster.request("DELETE", f"/v1/streams/{client.report_position(0)}")
    wait_until(lambda: client.send_request("0/0/0.m4s").status == 403, "the revocation applies")

    expiring_url = issue_url(cluster, "film", "--expires-in", 5)
    client = HlsClient(cluster, expiring_url)
    wait_until(lambda: client.send_request("0/0/0.m4s").status == 401, "the URL expires")
    assert client.send_request(expiring_url).status == 401


def test_rendition_switch_moves_the_reservation(cluster: LocalCluster, tmp_path: Path) -> None:
    encodes = [encode_media(tmp_path / f"{size}.mp4", f"{H264} {AAC} -s {size}") for size in ("640x360", "160x90")]
    client = HlsClient(cluster, ingest_film(cluster, *encodes))
    assert "RESOLUTION=640x360" in client.master_playlist and "RESOLUTION=160x90" in client.master_playlist
    small_segment, expected_audio = client.fetch_body("1/0/1.m4s"), client.fetch_body("1/1/1.m4s")
    first_stream_id = client.report_position(2)
    assert len(client.fetch_body("0/0/1.m4s")) > 2 * len(small_segment)
    assert look_up_stream(cluster, client.report_position(3))["rendition"] == 0

    def has_first_stream_stopped() -> bool:
        assert client.fetch_body("1/1/1.m4s") == expected_audio
        return bool(look_up_stream(cluster, first_stream_id)["state"] == "stopped")

    wait_until(has_first_stream_stopped, "the unused rendition is released")


def test_second_gateway_on_the_same_port_is_refused(cluster: LocalCluster) -> None:
    config_file = cluster.directory / "config" / "gateway-0.toml"
    assert "already in use" in run_program("--config", config_file, program="stripecast-gateway", check=False).stderr
