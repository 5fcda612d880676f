"""The chapters, the poster and the metadata of a title."""

import base64
import subprocess
from pathlib import Path
from urllib.parse import urljoin

import pytest

from tests.support.etcd_faults import erase_etcd
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster, Response
from tests.support.polling import wait_until
from tests.support.previews import (
    CHAPTER_TITLES,
    METADATA,
    encode_clock_film,
    format_options,
    write_detail_files,
    write_poster,
)
from tests.support.title_tracks import export_to_file, list_tracks


@pytest.fixture
def cluster(start_cluster: StartCluster) -> LocalCluster:
    return start_cluster(group_size=3, spares=0, settings={"headend.spare_delay_s": 600})


def fetch_detail(cluster: LocalCluster, name: str) -> Response:
    def fetch_answer() -> Response | None:
        response = cluster.request("GET", f"/v1/titles/film/{name}")
        return None if response.status == 503 else response

    return wait_until(fetch_answer, f"the {name} route answers", 60)


def check_details(cluster: LocalCluster, files: dict[str, Path], directory: Path) -> None:
    assert fetch_detail(cluster, "metadata").body == METADATA.encode()
    assert fetch_detail(cluster, "chapters").json["chapters"] == [
        {"start_s": 0, "end_s": 20, "title": CHAPTER_TITLES[0]},
        {"start_s": 20, "end_s": 50, "title": CHAPTER_TITLES[1]},
    ]
    assert base64.b64decode(fetch_detail(cluster, "poster").json["content_base64"]) == files["poster"].read_bytes()
    for name, path in files.items():
        assert export_to_file(cluster, "film", directory / "exported", "--only", name).read_bytes() == path.read_bytes()


def test_everything_survives_a_loss_of_etcd_a_backup_and_a_dead_node(cluster: LocalCluster, tmp_path: Path) -> None:
    files = write_detail_files(tmp_path)
    arguments = ("ingest", encode_clock_film(tmp_path / "film.mp4"), "--thumbnails", *format_options(files))
    cluster.run(*arguments)
    assert cluster.run_json(*arguments)[0]["result"] == "already_saved"
    files["poster"] = write_poster(tmp_path / "second.jpg", "blue")
    cluster.run("tracks", "add", "film", "--poster", files["poster"])
    tracks = list_tracks(cluster, "film")
    assert [track["kind"] for track in tracks[2:]] == ["thumbnails", "iframes", "chapters", "metadata", "poster"]
    check_details(cluster, files, tmp_path)

    erase_etcd(cluster)
    cluster.up()
    check_details(cluster, files, tmp_path)
    assert list_tracks(cluster, "film") == tracks

    assert "the poster" in cluster.run("export", "film", "--all-tracks", "-o", tmp_path / "all.mp4").stderr
    backup = export_to_file(cluster, "film", tmp_path / "film.stripecast", "--backup")
    warnings = cluster.run_json("ingest", encode_clock_film(tmp_path / "cut.mp4", 4), "--title", "film", "--replace")
    assert len([text for text in warnings[0]["warnings"] if "--replace has removed" in text]) == 5
    assert fetch_detail(cluster, "poster").status == 404
    cluster.run("ingest", backup, "--replace")
    assert list_tracks(cluster, "film") == tracks
    cluster.kill_node(0, 0)
    check_details(cluster, files, tmp_path)


def test_a_link_gives_the_poster_and_chapters_of_its_own_title(cluster: LocalCluster, tmp_path: Path) -> None:
    files, film, title = write_detail_files(tmp_path), encode_clock_film(tmp_path / "film.mp4"), 'a&b/"c" ?#'
    cluster.run("ingest", film, "--title", title, *format_options(files))
    cluster.run("ingest", film)
    catalog_url = issue_url(cluster, title, "--account", "17")
    listing = cluster.request("GET", urljoin(catalog_url, "titles"), role=None).json["titles"]
    poster_url = urljoin(catalog_url, listing[0]["poster_url"])
    for _ in range(2):  # The second comes from the gateway's cache.
        response = cluster.request("GET", poster_url, role=None)
        assert (response.headers["content-type"], response.body) == ("image/png", files["poster"].read_bytes())
    other_url = issue_url(cluster, "film")
    assert cluster.request("GET", urljoin(other_url, listing[0]["poster_url"]), role=None).status == 403
    assert cluster.request("GET", urljoin(other_url, "poster"), role=None).status == 404

    client = HlsClient(cluster, catalog_url)
    path = client.master_playlist.split('DATA-ID="com.apple.hls.chapters",URI="')[1].split('"')[0]
    chapters = cluster.request("GET", urljoin(catalog_url, path), role=None).json
    assert [(chapter["start-time"], chapter["titles"][0]["title"]) for chapter in chapters] == [
        (0, CHAPTER_TITLES[0]),
        (20, CHAPTER_TITLES[1]),
    ]
    assert cluster.request("DELETE", "/v1/accounts/17/streams").status == 200
    wait_until(lambda: cluster.request("GET", poster_url, role=None).status == 403, "the revoked link has no poster")


def test_the_files_of_options_are_no_sidecars(cluster: LocalCluster, tmp_path: Path) -> None:
    files = {name: path.rename(tmp_path / f"film.{path.name}") for name, path in write_detail_files(tmp_path).items()}
    (tmp_path / "film.en.vtt").write_bytes(files["chapters"].read_bytes())
    assert cluster.run("ingest", encode_clock_film(tmp_path / "film.mp4"), *format_options(files)).stderr == ""
    assert [track["language"] for track in list_tracks(cluster, "film", "subtitles")] == ["en"]


def test_posters_do_not_exceed_the_spare_capacity(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(group_size=3, spares=0, settings={"gateway.link_mbit": 0.1})
    poster = write_poster(tmp_path / "poster.jpg")
    poster.write_bytes(poster.read_bytes() + bytes(2_000_000))  # The link needs 160 s for it.
    cluster.run("ingest", encode_clock_film(tmp_path / "film.mp4", 4), "--poster", poster)
    url = urljoin(issue_url(cluster, "film"), "poster")
    assert cluster.request("GET", url, role=None).body == poster.read_bytes()
    response = cluster.request("GET", url, role=None)
    assert response.status == 503 and "no spare capacity" in response.json["error"]["message"]


def test_chapters_come_from_a_video_and_bad_files_change_nothing(cluster: LocalCluster, tmp_path: Path) -> None:
    chapter = "[CHAPTER]\nTIMEBASE=1/1000\nSTART={}\nEND={}\n{}"
    text = ";FFMETADATA1\n" + chapter.format(0, 4000, "title=One\\\nline\n") + chapter.format(4000, 99000, "")
    (tmp_path / "list.txt").write_text(text)
    source = encode_clock_film(tmp_path / "source.mkv", 10)
    film = tmp_path / "film.mkv"
    subprocess.run(["ffmpeg", "-v", "error", "-i", source, "-i", tmp_path / "list.txt", "-c", "copy", film], check=True)
    cluster.run("ingest", source, "--title", "film", "--chapters", film)
    chapters = fetch_detail(cluster, "chapters").json["chapters"]
    assert [(chapter["title"], round(chapter["end_s"])) for chapter in chapters] == [("One line", 4), ("Chapter 2", 10)]

    assert "chapter list" not in cluster.run("ingest", film, "--title", "own", "--chapters", film).stderr

    tracks, files = list_tracks(cluster, "film"), write_detail_files(tmp_path)
    for option, content, message in [
        ("--poster", b"<svg><script/></svg>", "not a JPEG, PNG or WebP"),
        ("--poster", files["poster"].read_bytes()[:-12], "truncated"),
        ("--poster", bytes(3 << 20), "the limit is 2097152"),
        ("--metadata", b"[1]", "not a valid JSON object"),
        ("--metadata", b"{}\0junk", "not a valid JSON object"),
        ("--metadata", b'{\n"a": 1,\n}', "line 3, column 1"),
        ("--metadata", b"", "not a valid JSON object"),
        ("--metadata", b'{"a": "\xff"}', "not a valid JSON object"),
        ("--chapters", b"no cues", "neither a video with a chapter list"),
        ("--chapters", files["chapters"].read_bytes(), "starts at 20.0 s, but the title ends at 10.0 s"),
    ]:
        (tmp_path / "bad").write_bytes(content)
        result = cluster.run("tracks", "add", "film", option, tmp_path / "bad", check=False)
        assert result.returncode == 1 and message in result.stderr, result.stderr
    assert list_tracks(cluster, "film") == tracks
    assert "for one title" in cluster.run("ingest", source, film, "--poster", files["poster"], check=False).stderr
    assert cluster.run("tracks", "add", "film", check=False).returncode == 2
