"""`ingest` reads HTTP and S3 URLs by range."""

import re
from pathlib import Path

import pytest

from tests.support.file_server import FileServer
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.masters import make_master
from tests.support.media_samples import SUBTITLES, generate_sample
from tests.support.minio_server import BUCKET, MinioServer
from tests.support.title_tracks import get_title, list_tracks


@pytest.fixture
def cluster(start_cluster: StartCluster) -> LocalCluster:
    return start_cluster(group_size=3, spares=0, gateways=0)


@pytest.fixture
def encode_options(tmp_path: Path) -> list[object]:
    (tmp_path / "profile.toml").write_text('preset = "ultrafast"\nrenditions = [{ height = 90, max_kbit = 200 }]\n')
    return ["--encode", "--profile", tmp_path / "profile.toml"]


@pytest.mark.sanitized
def test_objects_give_the_same_titles_as_local_files(
    cluster: LocalCluster, minio: MinioServer, make_film: MakeFilm, tmp_path: Path
) -> None:
    film, remuxed = make_film(bitrate_mbit=10), generate_sample(tmp_path, "subtitles.mkv")
    minio.send_request("PUT", "/in/Am%C3%A9lie%20%2B%201.mp4", film.read_bytes())
    minio.send_request("PUT", "/remuxed.mkv", remuxed.read_bytes())
    minio.send_request("PUT", "/remuxed.de.srt", SUBTITLES.encode())
    urls = [f"s3://{BUCKET}/{key}" for key in ("in/Amélie + 1.mp4", "absent.mp4")]
    result = cluster.run("ingest", *urls, check=False)
    assert result.returncode == 1 and re.search(r"absent\.mp4: .*NoSuchKey", result.stderr), result
    assert cluster.export_title("Amélie + 1") == film.read_bytes()
    assert cluster.run_json("ingest", urls[0])[0]["result"] == "already_saved"

    cluster.run("ingest", remuxed, "--title", "local")
    cluster.run("ingest", f"s3://{BUCKET}/remuxed.mkv", f"s3://{BUCKET}/remuxed.de.srt", "--title", "remote")
    assert get_title(cluster, "remote")["renditions"] == get_title(cluster, "local")["renditions"]
    assert "de" in [track["language"] for track in list_tracks(cluster, "remote", "subtitles")]


@pytest.mark.sanitized
def test_master_is_encoded_from_a_bucket(
    cluster: LocalCluster, minio: MinioServer, encode_options: list[object], tmp_path: Path
) -> None:
    master = make_master(tmp_path, "prores")  # Its index follows the media, so FFmpeg must seek.
    minio.send_request("PUT", "/film.mov", master.read_bytes())
    cluster.run("ingest", f"s3://{BUCKET}/film.mov", *encode_options)
    assert get_title(cluster, "film")["duration_s"] == pytest.approx(7, abs=0.2)
    assert cluster.run_json("ingest", master, "--title=film", *encode_options)[0]["result"] == "already_saved"


def test_temporary_errors_are_retried_and_the_query_stays_secret(
    cluster: LocalCluster, file_server: FileServer, make_film: MakeFilm
) -> None:
    file_server.content = make_film().read_bytes()
    statuses = [503, 206, 500]
    file_server.choose_status = (
        lambda path, offset: (statuses.pop() if statuses else 206) if "?key=secret" in path else 403
    )
    result = cluster.run("--json", "ingest", f"{file_server.url}/my%20film.mp4?key=secret")
    assert "secret" not in result.stdout + result.stderr
    assert cluster.export_title("my film") == file_server.content


@pytest.mark.parametrize("mode", ["unchanged", "tracks", "encode"])
def test_missing_truncated_or_changing_source_publishes_nothing(
    cluster: LocalCluster, file_server: FileServer, make_film: MakeFilm, encode_options: list[object], mode: str
) -> None:
    options_by_mode: dict[str, list[object]] = {"unchanged": [], "tracks": ["--as-tracks"], "encode": encode_options}
    options = options_by_mode[mode]

    def assert_refused(cause: str, name: str = "film.mp4") -> None:
        result = cluster.run("ingest", f"{file_server.url}/{name}", *options, check=False)
        assert result.returncode == 1 and re.search(cause, result.stderr), result

    content = make_film(bitrate_mbit=10).read_bytes()
    file_server.content = content[:-100_000]
    assert_refused("truncated|cannot encode")
    file_server.content = content
    file_server.choose_tag = lambda offset: '"2"' if offset == 15 << 20 else '"1"'
    assert_refused("has changed on the server")
    file_server.choose_tag = lambda offset: '"1"'
    file_server.choose_status = lambda path, offset: 404 if offset == 15 << 20 else 206
    assert_refused("status 404")
    file_server.choose_status = lambda path, offset: 404
    assert_refused("status 404")
    file_server.choose_status = lambda path, offset: 200
    assert_refused("ignores range requests")
    assert_refused("download a package", "master.m3u8")
    assert cluster.list_title_names() == []
