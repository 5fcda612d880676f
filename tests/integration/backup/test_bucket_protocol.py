"""Backups and ingests use S3 and HTTP as their documents say."""

import time
from pathlib import Path

import pytest

from tests.support.file_server import FileServer
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.library_backups import ProxyRequest, ProxyResponse, run_proxy, write_s3_config
from tests.support.minio_server import BUCKET, MinioServer

S3_LOCATION = f"s3://{BUCKET}/library"


def format_error(code: str) -> bytes:
    return f"<Error><Code>{code}</Code></Error>".encode()


@pytest.mark.isolated
def test_backup_repeats_temporary_errors_and_sends_required_headers(
    start_cluster: StartCluster, make_film: MakeFilm, minio: MinioServer, tmp_path: Path
) -> None:
    cluster, film = start_cluster(group_size=3, spares=0, gateways=0), make_film(bitrate_mbit=10)
    cluster.run("ingest", film, "--title", "film")
    completion_errors = [ProxyResponse(200, b" "), ProxyResponse(200, format_error("InternalError"))]
    part_errors = [ProxyResponse(400, format_error("RequestTimeout")), ProxyResponse(503, headers={"Retry-After": "3"})]
    part_times: list[float] = []

    def intercept_request(request: ProxyRequest) -> ProxyResponse | None:
        if "User-Agent" not in request.headers or (request.method == "PUT" and "Content-MD5" not in request.headers):
            return ProxyResponse(403)
        if "partNumber=1&" in request.path:
            part_times.append(time.monotonic())
            return part_errors.pop(0) if part_errors else None
        is_completion = request.method == "POST" and "uploadId=" in request.path
        return completion_errors.pop(0) if is_completion and completion_errors else None

    with run_proxy(f"127.0.0.1:{minio.port}", intercept_request) as port:
        cluster.run("backup", S3_LOCATION, "--s3-config", write_s3_config(tmp_path / "s3.toml", minio, port))
    assert not completion_errors and part_times[2] - part_times[1] >= 3
    cluster.run("delete", "film")
    cluster.run("restore", S3_LOCATION)
    assert cluster.export_title("film") == film.read_bytes()


@pytest.mark.isolated
def test_backup_follows_a_temporary_redirect(
    start_cluster: StartCluster, make_film: MakeFilm, minio: MinioServer, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")

    def redirect_request(request: ProxyRequest) -> ProxyResponse:
        return ProxyResponse(307, headers={"Location": f"http://127.0.0.1:{minio.port}{request.path}"})

    with run_proxy(f"127.0.0.1:{minio.port}", redirect_request) as port:
        cluster.run("backup", S3_LOCATION, "--s3-config", write_s3_config(tmp_path / "s3.toml", minio, port))
    assert cluster.run_json("backup", S3_LOCATION, "--verify")["is_unchanged"]


def test_source_url_may_have_characters_that_browsers_leave_unencoded(
    start_cluster: StartCluster, make_film: MakeFilm, file_server: FileServer
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0)
    file_server.content = make_film().read_bytes()
    cluster.run("ingest", f"{file_server.url}/Am\u00e9lie%20[2001].mp4?key[0]=1")
    assert cluster.list_title_names() == ["Am\u00e9lie [2001]"]
