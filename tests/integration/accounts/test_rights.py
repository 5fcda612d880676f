"""Availability windows, revocation by title, and the restrictions of signed URLs."""

import re
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urljoin

import pytest

from tests.support.api_calls import get_stream_state, list_account
from tests.support.backend import Backend
from tests.support.cdn import CdnViewer
from tests.support.etcd_faults import erase_etcd, restore_snapshot, save_snapshot
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import RefusablePlayback, open_link, sign_link, start_playback
from tests.support.hls_client import HlsClient, ingest_film, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.polling import wait_until
from tests.support.previews import encode_clock_film, write_poster
from tests.support.title_tracks import list_tracks
from tests.support.unit_client import UnitClient

# From setting an end to that end. The starts in between take about a second.
LEAD_S = 20
BUFFER_S = 6
MAX_PENDING_WINDOW_COUNT = 256


def format_time(unix_s: float) -> str:
    return datetime.fromtimestamp(int(unix_s), UTC).isoformat()


def get_authorization_path(viewer: CdnViewer) -> str:
    return viewer.video[1].rpartition("/")[0].replace("/cdn/", "/cdn-authorizations/")


def start_cdn_viewer(cluster: LocalCluster, *flags: object) -> CdnViewer:
    return CdnViewer(cluster, cluster.gateway_address, issue_url(cluster, "film", "--cdn", *flags))


def test_ends_hold_on_every_path_without_head_ends(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(with_tls=True, group_size=3, spares=0)
    film = make_film(duration_s=60)
    ingest_film(cluster, film)
    cluster.run("ingest", film, "--title", "rental")
    end_unix_s = int(time.time()) + LEAD_S
    cluster.run("titles", "window", "film", "--until", format_time(end_unix_s))
    library_viewer = cluster.play("film")
    player = HlsClient(cluster, issue_url(cluster, "film"))
    rental_url = issue_url(cluster, "rental", "--end", format_time(end_unix_s))
    renter = HlsClient(cluster, rental_url)
    grant = Backend(cluster).admit(title="rental", delivery="direct", end_unix_s=end_unix_s).json
    nodes = UnitClient(cluster, grant["ticket"])
    holder = nodes.list_holders()[0]
    for client in (player, renter):
        client.fetch_body("0/0/0.m4s")
    library_viewer.wait_for_unit(0)
    cluster.kill_all("headends")

    wait_until(lambda: nodes.request_unit(holder, 0).status == 401, "the node rejects the ticket", 60)
    assert time.time() >= end_unix_s
    assert renter.send_request("0/0/0.m4s").status == 401
    assert cluster.request("GET", rental_url, role=None).status == 401
    wait_until(lambda: library_viewer.stall_count, "the library viewer runs out of media", 60)
    assert max(library_viewer.unit_indexes) <= (LEAD_S + BUFFER_S) // 2

    cluster.up()
    assert library_viewer.wait_for_exit() != 0
    response = player.send_request("0/0/0.m4s")
    assert response.status == 403 and "was available until" in response.json["error"]["message"]
    renewal = Backend(cluster).call("POST", grant["stream_id"], "renew", body={"resume_epoch": grant["resume_epoch"]})
    assert renewal.status == 403
    cluster.run("titles", "window", "film", "--until", "none")
    player.fetch_body("0/0/0.m4s")
    assert Backend(cluster).call("POST", library_viewer.stream_id, "resume", body={}).json["start_s"] > 0


def test_a_window_precedes_its_title_and_can_be_shortened(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"gateway.cdn_authorization_s": 60}, group_size=3, spares=0)
    assert "is not saved" in cluster.run("titles", "window", "film", "--from", "2999-01-01T00:00:00Z").stdout
    cluster.run("ingest", make_film(duration_s=60), "--title", "film")
    assert "is not available before 2999-01-01T00:00:00Z" in cluster.attempt("play", "film", "-o", "/dev/null").stderr
    erase_etcd(cluster)
    cluster.up()
    link = sign_link(cluster, title="film")
    assert RefusablePlayback(cluster, link).status == 403
    for body in ({"available_from_unix_s": 0}, {"available_from_unix_s": 0, "available_until_unix_s": 2 * 10**12}):
        assert cluster.request("PUT", "/v1/titles/film/rights", body).status == 400

    end_unix_s = int(time.time()) + 59
    cluster.run("titles", "window", "film", "--from", "none", "--until", format_time(end_unix_s))
    library_viewer, playback, cdn_viewer = cluster.play("film"), open_link(cluster, link), start_cdn_viewer(cluster)
    remaining_s = end_unix_s - time.time()
    cache_control = cdn_viewer.fetch_file(get_authorization_path(cdn_viewer)).headers["cache-control"]
    assert int(cache_control.removeprefix("max-age=")) <= remaining_s - 2
    assert playback.can_fetch_segment(0)
    library_viewer.wait_for_unit(0)
    cluster.run("titles", "window", "film", "--until", format_time(time.time() - 60))
    wait_until(lambda: playback.fetch_file("0/0/0.m4s")[0] == 403, "the gateway refuses a cached segment")
    wait_until(lambda: cdn_viewer.fetch_file(get_authorization_path(cdn_viewer)).status == 403, "the CDN is refused")
    assert library_viewer.wait_for_exit() != 0 and time.time() < end_unix_s
    assert get_stream_state(cluster, playback.stream_id) == "stopped"


def test_a_gateway_shows_nothing_of_a_closed_title(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    film, poster = encode_clock_film(tmp_path / "film.mp4", 4), write_poster(tmp_path / "poster.png")
    for title in ("film", "other"):
        cluster.run("ingest", film, "--title", title, "--poster", poster)
    title_url = issue_url(cluster, "film")
    catalog_url = cluster.gateway_url + sign_link(cluster)["link_path"]

    def list_titles(query: str = "") -> dict[str, str]:
        page = cluster.request("GET", f"{catalog_url}titles?{query}", role=None).json
        return {title["name"]: title["poster_url"] for title in page["titles"]}

    requests = [("GET", urljoin(url, list_titles()["film"])) for url in (catalog_url, title_url)]
    requests += [("GET", urljoin(title_url, "poster")), ("GET", urljoin(title_url, "titles")), ("HEAD", title_url)]

    def fetch_statuses() -> set[int]:
        return {cluster.request(method, url, role=None).status for method, url in requests}

    assert fetch_statuses() == {200}  # The gateway has cached the poster.
    cluster.run("titles", "window", "film", "--from", "2999-01-01T00:00:00Z")
    assert fetch_statuses() == {403}
    assert [list(list_titles(query)) for query in ("", "order=natural", "search=film")] == [["other"], ["other"], []]
    page = cluster.request("GET", "/v1/titles?available=true&limit=1").json
    assert ([title["name"] for title in page["titles"]], page["next_after"]) == (["other"], "")
    assert cluster.list_title_names() == ["film", "other"]
    assert cluster.request("GET", "/v1/titles/film/rights", token=cluster.issue_token("backend")).status == 200
    cluster.run("titles", "window", "film", "--from", "none")
    assert fetch_statuses() == {200} and list(list_titles()) == ["film", "other"]


@pytest.mark.parametrize("lose_etcd", [erase_etcd, restore_snapshot])
def test_the_window_of_an_unsaved_title_survives_a_loss_of_etcd(
    start_cluster: StartCluster, make_film: MakeFilm, lose_etcd: Callable[[LocalCluster], None]
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    from_unix_s = 4_000_000_000
    cluster.run("titles", "window", "cleared", "--from", format_time(from_unix_s))
    save_snapshot(cluster)
    for name in ("film", "unsaved"):
        cluster.run("titles", "window", name, "--from", format_time(from_unix_s))
    cluster.run("titles", "window", "cleared", "--from", "none")
    lose_etcd(cluster)
    cluster.up()
    for name in ("film", "cleared"):
        cluster.run("ingest", make_film(), "--title", name)

    def get_window_starts() -> list[int]:
        names = ("film", "unsaved", "cleared")
        return [cluster.run_json("titles", "window", name)["available_from_unix_s"] for name in names]

    assert get_window_starts() == [from_unix_s, from_unix_s, 0]
    erase_etcd(cluster)
    cluster.up()
    assert get_window_starts() == [from_unix_s, from_unix_s, 0]


def test_an_ingest_frees_one_of_the_limited_pending_windows(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    window = {"available_from_unix_s": 4_000_000_000, "available_until_unix_s": 0}
    token = cluster.issue_token("ingest")

    def wait_until_window_is_set(name: str) -> None:
        path = f"/v1/titles/{name}/rights"
        wait_until(lambda: cluster.request("PUT", path, window, token=token).status == 200, f"{name} has a window")

    for index in range(MAX_PENDING_WINDOW_COUNT):
        wait_until_window_is_set(f"film-{index}")
    refusal = cluster.run("titles", "window", "excess", "--from", "2999-01-01T00:00:00Z", check=False)
    assert refusal.returncode != 0 and f"{MAX_PENDING_WINDOW_COUNT} names without a saved title" in refusal.stderr
    cluster.run("ingest", make_film(), "--title", "film-0")
    wait_until_window_is_set("excess")
    erase_etcd(cluster)
    cluster.up()
    for name in ("film-0", "film-1", "excess"):
        assert cluster.run_json("titles", "window", name).items() >= window.items()


def test_one_call_revokes_all_streams_of_a_title(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=0)
    for title in ("film", "other"):
        cluster.run("ingest", make_film(duration_s=60), "--title", title)
    link = sign_link(cluster, title="film", account="17")
    library_viewer, cdn_viewer, other = (
        cluster.play("film"),
        start_cdn_viewer(cluster),
        start_playback(cluster, "other"),
    )
    playing, stopped = open_link(cluster, link), open_link(cluster, link)
    assert playing.can_fetch_segment(0)
    stopped.report_position(3, "stopped")
    library_viewer.wait_for_unit(0)

    cluster.run("titles", "revoke-streams", "film")
    assert playing.fetch_file("0/0/0.m4s")[0] == stopped.fetch_file("0/0/0.m4s")[0] == 403
    assert cdn_viewer.fetch_file(get_authorization_path(cdn_viewer)).status == 403
    assert library_viewer.wait_for_exit() != 0
    assert [stream["state"] for stream in list_account(cluster, "17", "positions")] == ["revoked"]
    assert other.can_fetch_segment(0) and open_link(cluster, link).can_fetch_segment(0)
    erase_etcd(cluster)
    cluster.up()
    assert Backend(cluster).call("POST", stopped.stream_id, "resume", body={}).status == 403
    assert cluster.attempt("titles", "revoke-streams", "unknown").returncode != 0


def test_a_height_limit_holds_on_every_path(start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    cluster = start_cluster(with_tls=True, group_size=3, spares=0)
    # The highest picture has the lowest bitrate.
    ladder = {180: "-crf 10", 90: "-crf 20", 360: "-crf 51"}
    paths = [
        encode_media(tmp_path / f"{height}.mkv", f"{H264} {AAC} -s {height * 16 // 9}x{height} {quality}")
        for height, quality in ladder.items()
    ]
    cluster.run("ingest", *paths, "--title", "film", "--thumbnails")
    track_ids = {track["height"]: track["track_id"] for track in list_tracks(cluster, "film", "video")}

    def start_player(body: object, *flags: object) -> tuple[str, str, list[int]]:
        """Returns the stream id, the playback's URL and the heights in its master playlist."""
        link_url = issue_url(cluster, "film", *flags).removesuffix("master.m3u8")
        started = cluster.request("POST", link_url + "playbacks", body, role=None).json
        url = urljoin(link_url, started["url"])
        master = cluster.request("GET", url + "master.m3u8", role=None).body.decode()
        return (
            started["stream_id"],
            url,
            sorted({int(height) for height in re.findall(r"RESOLUTION=\d+x(\d+)", master)}),
        )

    def fetch_status(url: str) -> int:
        return cluster.request("GET", url, role=None).status

    stream_id, url, heights = start_player({})
    preview_heights = [
        track["height"] for kind in ("thumbnails", "iframes") for track in list_tracks(cluster, "film", kind)
    ]
    all_heights = sorted([*ladder, *preview_heights])
    assert heights == all_heights and max(preview_heights) > 180
    assert [fetch_status(f"{url}tracks/{track_id}/0-0.m4s") for track_id in track_ids.values()] == [200] * 3
    for max_height, body in ((180, {}), (100, {"stream_id": stream_id})):
        _, url, heights = start_player(body, "--max-height", max_height)
        assert heights == [height for height in all_heights if height <= max_height]
        for rendition, height in enumerate(ladder):
            for path in (f"tracks/{track_ids[height]}/0-0.m4s", f"{rendition}/0/0.m4s"):
                assert (fetch_status(url + path) == 200) == (height <= max_height), path
    assert start_player({"stream_id": stream_id})[2] == all_heights

    master = cluster.request("GET", issue_url(cluster, "film", "--cdn"), role=None).body.decode()
    cdn_ids = dict(re.findall(r"RESOLUTION=\d+x(\d+).*\n.*/cdn/[^/]+/([^/]+)/", master))
    url = start_player({}, "--cdn", "--max-height", 180)[1]
    for prefix, file_name, expected_statuses in (
        ("cdn-authorizations", "", [204, 403]),
        ("cdn", "/init.mp4", [200, 404]),
    ):
        urls = [url.replace("playbacks", prefix) + cdn_ids[height] + file_name for height in ("180", "360")]
        assert list(map(fetch_status, urls)) == expected_statuses
    nodes = UnitClient(cluster, Backend(cluster).admit(title="film", delivery="direct", max_height=180).json["ticket"])
    for height, node_statuses in {180: {200, 400}, 360: {403}}.items():
        target = f"/units/{nodes.ticket}/{track_ids[height]}/0"
        assert {nodes.send_request(slot, target).status for slot in nodes.nodes} == node_statuses

    cluster.run("ingest", make_film(), "--title", "interleaved")
    for title, max_height, text in (("film", 100, "max_height of 100"), ("interleaved", 2160, "titles convert")):
        response = Backend(cluster).admit(title=title, max_height=max_height)
        assert response.status == 403 and text in response.json["error"]["message"]


def test_a_download_has_no_reservation_and_displaces_no_viewer(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    ingest_film(cluster, make_film())
    download_link = sign_link(cluster, title="film", account="17", download=True)
    earlier = open_link(cluster, download_link)
    segments = [earlier.fetch_required_file(f"0/0/{index}.m4s") for index in range(8)]
    assert cluster.get_status()["groups"][0]["admitted_mbit"] == 0

    limited_link = sign_link(cluster, title="film", account="17", max_streams=1)
    displaced, viewer = open_link(cluster, limited_link), open_link(cluster, limited_link)
    later = open_link(cluster, download_link)
    wait_until(lambda: get_stream_state(cluster, displaced.stream_id) == "revoked", "the limit is enforced")
    assert [viewer.fetch_required_file(f"0/0/{index}.m4s") for index in range(8)] == segments
    assert earlier.can_fetch_segment(0) and later.can_fetch_segment(0)
    assert [stream["stream_id"] for stream in list_account(cluster, "17", "positions")] == [viewer.stream_id]
    assert RefusablePlayback(cluster, download_link, stream_id=viewer.stream_id).status == 400
