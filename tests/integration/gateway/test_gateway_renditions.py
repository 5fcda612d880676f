"""One playback is one stream in all of its renditions."""

import time
from pathlib import Path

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
from tests.support.media_samples import H264, encode_media
from tests.support.polling import wait_until
from tests.support.stream_records import sum_metric


@pytest.fixture
def ladder_cluster(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    """Has "film" with 0.7 Mbit/s as rendition 0 and 2 Mbit/s as rendition 1."""
    cluster = start_cluster({"gateway.max_playbacks_per_url": 1000}, group_size=3, spares=0, gateways=2, link_mbit=40)
    ingest_film(cluster, make_film(bitrate_mbit=0.7), make_film(bitrate_mbit=2))
    return cluster


def check_both_renditions(client: HlsClient, index: int) -> None:
    assert client.renditions == [0, 1]
    low_segment, high_segment = (client.fetch_body(f"{rendition}/0/{index}.m4s") for rendition in client.renditions)
    assert len(high_segment) > 2 * len(low_segment)
    assert b"mdat" in client.fetch_body(f"0/1/{index}.m4s")


@pytest.mark.sanitized
def test_renditions_share_one_position_and_one_revocation(ladder_cluster: LocalCluster) -> None:
    cluster = ladder_cluster
    client = HlsClient(cluster, issue_url(cluster, "film"))
    stream_id = client.report_position(0)
    for index, rendition in enumerate((0, 1, 0, 1), start=1):
        client.fetch_body(f"{rendition}/0/{index}.m4s")
        assert client.report_position(2 * index + 1, "paused") == stream_id
        assert look_up_stream(cluster, stream_id)["position_s"] == pytest.approx(2 * index, abs=0.03)
    wait_until(lambda: set(count_reservations(cluster)) == {1}, "each group has one reservation")

    assert cluster.request("DELETE", f"/v1/streams/{stream_id}").status == 200
    wait_until(lambda: client.send_request("master.m3u8").status == 403, "the revocation applies")
    for path in ("0/0/5.m4s", "1/0/5.m4s", "0/1/4.m4s", "0/0/init.mp4"):
        assert client.send_request(path).status == 403
    wait_until(lambda: set(count_reservations(cluster)) == {0}, "no reservation remains", timeout_s=20)


def test_change_of_rendition_needs_no_capacity_and_no_headend(ladder_cluster: LocalCluster) -> None:
    cluster = ladder_cluster
    url = issue_url(cluster, "film")
    first_url, second_url = cluster.gateway_urls
    client = HlsClient(cluster, url)
    assert "gateway" not in start_until_refused(cluster, url.replace(first_url, second_url))
    check_both_renditions(client, 0)

    kill_process(cluster.get_status()["gateways"][0]["pid"])
    client.base_url = client.base_url.replace(first_url, second_url)
    client.fetch_body("1/0/1.m4s")
    cluster.kill_node(0, 1)
    cluster.kill_all("headends")
    check_both_renditions(client, 6)
    for path in ("master.m3u8", "manifest.mpd", "0/0/playlist.m3u8"):
        client.fetch_body(path)


def test_replacement_breaks_no_viewer_and_no_resume(ladder_cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster = ladder_cluster
    url = issue_url(cluster, "film")
    paused_id, stopped_id, native_id = (
        HlsClient(cluster, url).report_position(11, state) for state in ("paused", "stopped", "stopped")
    )
    client, stopped_client = HlsClient(cluster, url), HlsClient(cluster, url)
    stopped_client.report_position(0, "stopped")
    wait_until(lambda: set(count_reservations(cluster)) == {2}, "the stopped streams are released", timeout_s=20)
    cluster.run("ingest", make_film(seed=2), "--title", "film", "--replace")
    time.sleep(3)  # A replica that no reservation pins would be deleted by now.
    check_both_renditions(client, 3)
    assert stopped_client.send_request("0/0/3.m4s").status == 404

    for stream_id, expected_renditions in ((paused_id, [0, 1]), (stopped_id, [0])):
        client, position_s = resume_playback(cluster, url, stream_id)
        assert client.renditions == expected_renditions
        assert position_s == pytest.approx(10, abs=0.03)
        assert b"mdat" in client.fetch_body("0/0/5.m4s")
    assert look_up_stream(cluster, native_id)["rendition"] == 1
    assert cluster.request("POST", f"/v1/streams/{native_id}/resume").json["start_s"] == pytest.approx(10, abs=0.03)


@pytest.mark.parametrize("settings, link_mbit", [({"gateway.link_mbit": 2}, 1000), ({}, 10)], ids=["gateway", "group"])
def test_playlist_lists_only_the_renditions_that_fit(
    start_cluster: StartCluster, make_film: MakeFilm, settings: dict[str, object], link_mbit: int
) -> None:
    cluster = start_cluster(settings, group_size=3, link_mbit=link_mbit)
    films = [make_film(duration_s=4, bitrate_mbit=bitrate_mbit) for bitrate_mbit in (0.2, 16, 0.7)]
    client = HlsClient(cluster, ingest_film(cluster, *films))
    assert client.renditions == [0, 2]
    assert [client.send_request(f"{rendition}/0/1.m4s").status for rendition in range(3)] == [200, 404, 200]


@pytest.mark.sanitized
def test_more_renditions_than_sessions_each_with_its_own_audio(cluster: LocalCluster, tmp_path: Path) -> None:
    films = [
        encode_media(tmp_path / f"{index}.mp4", f"{H264} -s {64 * index}x{36 * index} -c:a aac -b:a {16 * index}k")
        for index in range(1, 7)
    ]
    client = HlsClient(cluster, ingest_film(cluster, *films))
    assert client.renditions == list(range(6))
    expected_audio = client.fetch_body("0/1/1.m4s")
    video_segments = set()
    for rendition in client.renditions * 2:
        video_segments.add(client.fetch_body(f"{rendition}/0/1.m4s"))
        assert client.fetch_body("0/1/1.m4s") == expected_audio
        client.report_position(2, "paused")
    assert len(video_segments) == 6


def test_audio_that_only_a_middle_rendition_has_is_reserved(start_cluster: StartCluster) -> None:
    cluster = start_cluster({"gateway.worker_threads": 1}, group_size=3)
    # Three interleaved renditions with English audio. The second also has French audio.
    cluster.run("ingest", Path(__file__).with_name("interleaved-ladder-0.3.0.stripecast"))
    url = issue_url(cluster, "film")
    rates_mbit = sorted(rendition["bitrate_mbit"] for rendition in cluster.run_json("titles")[0]["renditions"])
    assert rates_mbit[1] > 1.5 * rates_mbit[0]
    expected_mbit = pytest.approx(rates_mbit[2] + rates_mbit[1], rel=0.03)
    series = "gateway_reserved_bits_per_second"
    for _ in range(2):  # The gateway knows the tracks only for the second playback.
        client = HlsClient(cluster, url)
        client.report_position(0, "paused")
        assert client.renditions == [0, 1, 2]
        wait_until(lambda: sum_metric(cluster, "gateways", series) / 1e6 == expected_mbit, "the gateway reserves both")
        wait_until(lambda: cluster.get_status()["groups"][0]["admitted_mbit"] == expected_mbit, "the group has both")
        client.report_position(0, "stopped")
        wait_until(lambda: count_reservations(cluster) == [0], "the playback has ended")
        wait_until(lambda: sum_metric(cluster, "gateways", series) == 0, "the gateway has released it")
