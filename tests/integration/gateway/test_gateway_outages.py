"""A playback whose lower rendition is in a group that is down."""

from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, count_reservations, ingest_film, issue_url
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until


@pytest.fixture
def split_cluster(start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path) -> LocalCluster:
    """Has "film" with a subtitle track. Its low rendition 0 is in group 1, and its high rendition 1 in group 0."""
    cluster = start_cluster(group_size=3, spares=3, gateways=2)
    subtitles = tmp_path / "film.en.srt"
    subtitles.write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
    ingest_film(cluster, make_film(bitrate_mbit=0.7), make_film(bitrate_mbit=2), subtitles)
    cluster.run("groups", "add")
    cluster.run("groups", "rebalance", "--wait")
    replicas = [entry["replica"] for entry in cluster.request("GET", "/v1/titles/film").json["replicas"]]
    assert {replica["rendition"]: replica["group"] for replica in replicas} == {0: 1, 1: 0}
    return cluster


def move_to_second_gateway(cluster: LocalCluster, client: HlsClient) -> None:
    first_url, second_url = cluster.gateway_urls
    kill_process(cluster.get_status()["gateways"][0]["pid"])
    client.base_url = client.base_url.replace(first_url, second_url)


def stop_low_group(cluster: LocalCluster) -> None:
    for node in [cluster.get_node(1, slot) for slot in (0, 1)]:
        kill_process(node["pid"])


def test_another_gateway_serves_all_but_the_low_video(split_cluster: LocalCluster) -> None:
    cluster = split_cluster
    client = HlsClient(cluster, issue_url(cluster, "film"))
    paths = ["0/1/init.mp4", "0/1/2.m4s", "0/1/playlist.m3u8", "1/0/playlist.m3u8", "1/0/2.m4s", "subtitles/0/cues.vtt"]
    expected_bodies = [client.fetch_body(path) for path in paths]
    stop_low_group(cluster)
    move_to_second_gateway(cluster, client)
    assert [client.fetch_body(path) for path in paths] == expected_bodies
    assert HlsClient(cluster, client.base_url + "master.m3u8").renditions == [1]
    assert client.send_request("0/0/2.m4s").status == 503


@pytest.mark.parametrize("command", ["replace", "delete"])
def test_a_withdrawn_version_keeps_both_renditions(
    split_cluster: LocalCluster, make_film: MakeFilm, command: str
) -> None:
    cluster = split_cluster
    client = HlsClient(cluster, issue_url(cluster, "film"))
    client.report_position(1)
    if command == "delete":
        cluster.run("delete", "film")
    else:
        cluster.run("ingest", make_film(seed=2), "--title", "film", "--replace")
    stop_low_group(cluster)
    move_to_second_gateway(cluster, client)
    client.fetch_body("1/0/1.m4s")

    cluster.up()

    def is_low_group_connected() -> bool:
        client.fetch_body("1/0/2.m4s")
        subscription_counts = [
            node["subscription_count"] for node in cluster.get_status()["nodes"] if node["group"] == 1
        ]
        return any(subscription_counts)

    wait_until(is_low_group_connected, "the playback holds its reservation in group 1 without a request for it")
    wait_until(lambda: client.send_request("0/0/3.m4s").status == 200, "the low rendition plays")
    assert count_reservations(cluster) == [1, 1]
