"""POST /v1/jobs and its workers."""

import hmac
import json
import os
import re
import select
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.file_server import FileServer, run_file_server
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.jobs import call_job_api, create_job, wait_for_job
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until

WEBHOOK_SECRET = "the secret"
LATE_OFFSET = 15 << 20


@pytest.fixture
def cluster(start_cluster: StartCluster, file_server: FileServer, make_film: MakeFilm) -> LocalCluster:
    file_server.content = make_film(bitrate_mbit=10).read_bytes()
    settings = {"allowed_hosts": [file_server.address], "webhook_secret": WEBHOOK_SECRET, "lease_s": 3}
    return start_cluster(
        {f"worker.{key}": value for key, value in settings.items()}, group_size=3, spares=0, gateways=0, workers=1
    )


class ReadPause:
    """Delays the response for LATE_OFFSET until `may_continue` is set."""

    def __init__(self) -> None:
        self.has_paused, self.may_continue = threading.Event(), threading.Event()

    def choose_status(self, path: str, offset: int) -> int:
        if offset == LATE_OFFSET:
            self.has_paused.set()
            self.may_continue.wait()
        return 206


@pytest.fixture
def pause(file_server: FileServer) -> Iterator[ReadPause]:
    read_pause = ReadPause()
    file_server.choose_status = read_pause.choose_status
    yield read_pause
    read_pause.may_continue.set()


@pytest.mark.sanitized
def test_job_follows_a_redirect_and_repeats_its_signed_webhook(cluster: LocalCluster, file_server: FileServer) -> None:
    file_server.redirect_url = "/moved.mp4"
    file_server.choose_status = lambda path, offset: 206 if path == "/moved.mp4" else 302
    file_server.post_statuses = [500]
    source = f"{file_server.url}/film.mp4"
    job = wait_for_job(cluster, create_job(cluster, "--a film", f"{source}?key=hidden", webhook_url=file_server.url))
    assert (job["state"], job["progress"], job["webhook_state"]) == ("succeeded", 1, "delivered"), job
    assert cluster.export_title("--a film") == file_server.content

    assert len(file_server.posts) >= 2
    headers, body = file_server.posts[-1]
    unix_time, signature = re.findall(r"^t=(\d+),v1=(\w+)$", headers["Stripecast-Signature"])[0]
    assert signature == hmac.digest(WEBHOOK_SECRET.encode(), f"{unix_time}.".encode() + body, "sha256").hex()
    assert [json.loads(body)[key] for key in ("job_id", "state", "sources")] == [job["job_id"], "succeeded", [source]]
    assert "hidden" not in cluster.read_log("worker-0")


def test_bad_source_or_unlisted_host_fails_the_job(cluster: LocalCluster, file_server: FileServer) -> None:
    def assert_failure(cause: str, source: str = f"{file_server.url}/film.mp4", **fields: object) -> None:
        job = wait_for_job(cluster, create_job(cluster, "film", source, **fields))
        assert job["state"] == "failed" and re.search(cause, job["error"]), job

    file_server.choose_tag = lambda offset: '"2"' if offset == LATE_OFFSET else '"1"'
    assert_failure("has changed on the server")
    file_server.content = file_server.content[:1_000_001]
    assert_failure("truncated")
    file_server.choose_status = lambda path, offset: 404
    assert_failure("status 404")
    assert_failure("no s3.endpoint", "s3://films/film.mp4")

    with run_file_server() as unlisted:
        requested_paths: list[str] = []

        def record_request(path: str, offset: int) -> int:
            requested_paths.append(path)
            return 404

        unlisted.choose_status = record_request
        refusal = f"{unlisted.address} is not in the worker's allowed_hosts"
        assert_failure(refusal, f"{unlisted.url}/film.mp4")
        assert_failure(refusal, f"http://{file_server.address}@{unlisted.address}/film.mp4")
        assert_failure(refusal, webhook_url=unlisted.url)
        file_server.redirect_url = f"{unlisted.url}/film.mp4"
        file_server.choose_status = lambda path, offset: 302
        assert_failure(refusal)
        file_server.redirect_url = "file:///missing/film.mp4"
        assert_failure("scheme file")
        assert requested_paths == [] and unlisted.posts == []
    assert cluster.list_title_names() == []


def test_job_survives_the_death_of_its_worker_and_head_end(
    cluster: LocalCluster, file_server: FileServer, pause: ReadPause
) -> None:
    job_id = create_job(cluster, "film", f"{file_server.url}/film.mp4", max_attempts=10)
    assert pause.has_paused.wait(60)
    cluster.kill_processes("worker-0", "headend-0")
    pause.may_continue.set()
    cluster.up()
    job = wait_for_job(cluster, job_id)
    assert job["state"] == "succeeded" and job["attempt_count"] >= 2, job
    assert cluster.export_title("film") == file_server.content


def test_cancelled_job_publishes_nothing(cluster: LocalCluster, file_server: FileServer, pause: ReadPause) -> None:
    job_id = create_job(cluster, "film", f"{file_server.url}/film.mp4", webhook_url=file_server.url)
    assert pause.has_paused.wait(60)
    wait_until(lambda: call_job_api(cluster, "GET", f"/{job_id}")["stage"], "the job has a stage", 60)
    assert call_job_api(cluster, "POST", f"/{job_id}/cancel")["is_cancel_requested"]
    assert wait_for_job(cluster, job_id)["state"] == "cancelled"
    assert json.loads(file_server.posts[-1][1])["state"] == "cancelled"
    assert cluster.list_title_names() == []


def test_ingest_of_a_paused_worker_does_not_undo_a_later_change(
    cluster: LocalCluster, file_server: FileServer, pause: ReadPause, make_film: MakeFilm
) -> None:
    job_id = create_job(cluster, "film", f"{file_server.url}/film.mp4", replace=True)
    assert pause.has_paused.wait(60)
    worker_pid = cluster.get_status()["workers"][0]["pid"]
    os.kill(worker_pid, signal.SIGSTOP)
    try:
        child_handle = os.pidfd_open(int(Path(f"/proc/{worker_pid}/task/{worker_pid}/children").read_text()))
        wait_until(lambda: call_job_api(cluster, "POST", f"/{job_id}/cancel")["ended_unix_s"], "the job has ended", 60)
        cluster.run("ingest", make_film(), "--title", "film")
        pause.may_continue.set()
        with open(child_handle) as child:
            assert select.select([child], [], [], 120)[0], "the job's ingest has not exited"
    finally:
        os.kill(worker_pid, signal.SIGCONT)
    assert cluster.export_title("film") == make_film().read_bytes()
