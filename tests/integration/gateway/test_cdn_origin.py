"""The gateway's routes for a CDN, without an edge."""

from pathlib import Path

import pytest

from tests.support.cdn import SECRET, CdnViewer, send_edge_request
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import ingest_film, issue_url, look_up_stream
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until


def start_viewer(cluster: LocalCluster, *flags: object, title: str = "film", **request: object) -> CdnViewer:
    return CdnViewer(cluster, cluster.gateway_address, issue_url(cluster, title, *flags), **request)


def get_authorization_path(media_path: str) -> str:
    return media_path.rpartition("/")[0].replace("/cdn/", "/cdn-authorizations/")


def list_cache_keys(viewer: CdnViewer) -> list[str]:
    return [path.split("/", 3)[3] for path in viewer.video + viewer.audio]


@pytest.mark.parametrize("flags", [[], ["--as-tracks"]], ids=["interleaved", "tracks"])
def test_media_is_immutable_and_named_by_its_content(
    start_cluster: StartCluster, make_film: MakeFilm, flags: list[str]
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(), make_film(bitrate_mbit=0.5), "--title", "film", *flags)
    plain, first, second = start_viewer(cluster), start_viewer(cluster, "--cdn"), start_viewer(cluster, "--cdn")
    assert list_cache_keys(first) == list_cache_keys(second)
    for path, plain_path in zip(first.video + first.audio, plain.video + plain.audio, strict=True):
        response = first.fetch_file(path)
        assert response.body == plain.fetch_body(plain_path)
        assert response.headers["cache-control"] == "public, max-age=31536000, immutable"

    directory = first.video[0].removesuffix("init.mp4")
    statuses = {
        first.path + "manifest.mpd": 200,
        directory + "playlist.m3u8": 200,
        directory + "0-0.m4s": 404,  # A second name of a segment.
        first.path + "0/0/0.m4s": 404,
        directory.replace(first.token, plain.token) + "init.mp4": 403,
    }
    for path, expected_status in statuses.items():
        response = first.fetch_file(path)
        assert (response.status, response.headers["cache-control"]) == (expected_status, "no-store"), path

    cluster.run("ingest", make_film(seed=1), "--title", "film", "--replace", *flags)
    assert set(list_cache_keys(start_viewer(cluster, "--cdn"))).isdisjoint(list_cache_keys(first))


def test_origin_requires_a_secret_if_it_has_any(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    settings = {"gateway.cdn_secrets": ["an-earlier-secret-of-the-edge", SECRET], "gateway.cdn_authorization_s": 5}
    cluster = start_cluster(settings, group_size=3, spares=0)
    ingest_film(cluster, make_film())
    master = cluster.request("GET", issue_url(cluster, "film", "--cdn"), role=None).body.decode()
    path = master.splitlines()[-1].removeprefix("../..").replace("playlist.m3u8", "init.mp4")
    for target, expected_status in {path: 200, get_authorization_path(path): 204}.items():
        for secret in ("", SECRET[:-1], SECRET[:-1] + "0"):
            assert send_edge_request(cluster.gateway_address, target, {"Stripecast-CDN-Secret": secret}).status == 403
        response = send_edge_request(cluster.gateway_address, target, {"Stripecast-CDN-Secret": SECRET})
        assert response.status == expected_status
    assert response.headers["cache-control"] == "max-age=3"


def test_resume_through_another_kind_of_link_changes_the_delivery(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film())
    viewer = start_viewer(cluster)
    for position_s, is_cdn in ((4, True), (8, False)):
        flags = ["--cdn"] if is_cdn else []
        assert viewer.report_position(position_s + 1, "paused") == 200
        earlier, viewer = viewer, start_viewer(cluster, *flags, stream_id=viewer.stream_id)
        assert viewer.position_s == pytest.approx(position_s, abs=0.1)
        assert viewer.video[1].startswith("/cdn/") == is_cdn and b"mdat" in viewer.fetch_body(viewer.video[1])
        assert earlier.fetch_file(earlier.video[1]).status == 403
    assert earlier.fetch_file(get_authorization_path(earlier.video[1])).status == 403


def test_limits_count_cdn_playbacks(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.max_playbacks_per_url": 2}, group_size=3, spares=0)
    ingest_film(cluster, make_film())
    url = issue_url(cluster, "film", "--cdn")
    assert [cluster.request("GET", url, role=None).status for _ in range(3)] == [200, 200, 503]

    first, second = (start_viewer(cluster, "--cdn", "--account=ann", "--max-streams=1") for _ in range(2))
    wait_until(lambda: look_up_stream(cluster, first.stream_id)["state"] == "revoked", "the older stream is revoked")
    statuses = [viewer.fetch_file(get_authorization_path(viewer.video[0])).status for viewer in (first, second)]
    assert statuses == [403, 204]


def test_subtitles_stay_in_the_directory_of_the_playback(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    (tmp_path / "film.mp4").write_bytes(make_film().read_bytes())
    (tmp_path / "film.en.srt").write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
    cluster.run("ingest", tmp_path / "film.mp4", "--title", "film", "--as-tracks")
    viewer = start_viewer(cluster, "--cdn")
    manifest = viewer.fetch_body(viewer.path + "manifest.mpd").decode()
    path = manifest.partition("<BaseURL>../..")[2].partition("<")[0]
    assert path.startswith(viewer.path) and b"Hello" in viewer.fetch_body(path)
