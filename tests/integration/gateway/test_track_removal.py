"""A playback that precedes `tracks remove` gets the same files from a gateway that first sees it afterwards."""

from pathlib import Path

import pytest

from tests.support.fixture_types import StartCluster
from tests.support.hls_client import HlsClient, ingest_film
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, SUBTITLES, TWO_LANGUAGES, encode_media
from tests.support.polling import wait_until
from tests.support.title_tracks import list_tracks

NUMBERED_PATHS = [
    *(f"{directory}/{name}" for directory in ("0/0", "1/0", "2/0", "0/1", "0/2") for name in ("init.mp4", "1.m4s")),
    "subtitles/0/cues.vtt",
    "subtitles/1/cues.vtt",
]


@pytest.fixture
def client(start_cluster: StartCluster, tmp_path: Path) -> HlsClient:
    """Plays three renditions, of which the lowest has longer segments, with two languages of audio and subtitles."""
    cluster = start_cluster(group_size=3, spares=0, gateways=2)
    renditions = ("-s 320x180", "-s 160x90", "-s 96x54 -g 100")
    paths = [
        encode_media(tmp_path / f"{index}.mp4", f"{H264} {AAC} {TWO_LANGUAGES} {options}", 8)
        for index, options in enumerate(renditions)
    ]
    url = ingest_film(cluster, *paths)
    for language in ("de", "fr"):
        subtitles_path = tmp_path / f"cues.{language}.srt"
        subtitles_path.write_text(SUBTITLES.replace("Fish", language))
        cluster.run("tracks", "add", "film", subtitles_path)
    return HlsClient(cluster, url)


def remove_tracks(cluster: LocalCluster, **index_by_kind: int) -> None:
    track_ids = [list_tracks(cluster, "film", kind)[index]["track_id"] for kind, index in index_by_kind.items()]
    cluster.run("tracks", "remove", "film", *track_ids)


def switch_gateway(client: HlsClient) -> None:
    [other_url] = set(client.cluster.gateway_urls) - {client.cluster.gateway_url}
    client.base_url = client.base_url.replace(client.cluster.gateway_url, other_url)


def test_numbered_paths_keep_their_tracks(client: HlsClient) -> None:
    expected_files = {path: client.fetch_body(path) for path in NUMBERED_PATHS}
    client.report_position(2, "paused")
    remove_tracks(client.cluster, video=0, audio=0, subtitles=0)
    switch_gateway(client)
    assert [path for path, body in expected_files.items() if client.send_request(path).body != body] == []


def test_playback_without_a_reservation_continues_without_the_erased_tracks(client: HlsClient) -> None:
    cluster = client.cluster
    expected_files = {path: client.fetch_body(path) for path in NUMBERED_PATHS}
    client.report_position(2, "stopped")

    def count_manifests() -> int:
        return len(list(cluster.directory.rglob("*.manifest")))

    manifest_count = count_manifests()
    remove_tracks(cluster, video=1, audio=0, subtitles=0)
    wait_until(lambda: count_manifests() == manifest_count - 3 * 3, "three nodes have erased three tracks", 60)
    client.report_position(2, "paused")
    switch_gateway(client)
    for path, body in expected_files.items():
        response = client.send_request(path)
        if path.startswith(("1/0/", "0/1/", "subtitles/0/")):
            assert response.status == 404, path
        else:
            assert response.body == body, path
