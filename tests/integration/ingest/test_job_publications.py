"""A job publishes its title once, and reports what it has published and left out."""

import json
import os
import shutil
import signal

import pytest

from tests.support.api_calls import list_group_nodes
from tests.support.jobs import call_job_api, create_job, wait_for_job
from tests.support.media_samples import SUBTITLES
from tests.support.polling import wait_until
from tests.support.title_replicas import list_replicas
from tests.support.title_tracks import get_title, list_tracks


@pytest.fixture
def ffmpeg_directory(tmp_path, monkeypatch, make_film):
    """FFmpeg waits while this directory has the file `blocked`, and fails while it has `broken`."""
    make_film()
    (directory := tmp_path / "bin").mkdir()
    (directory / "ffmpeg").write_text(
        f"#!/bin/sh\nwhile [ -e {directory}/blocked ]; do touch {directory}/waiting; sleep 0.1; done\n"
        f'[ -e {directory}/broken ] && exit 1\nexec {shutil.which("ffmpeg")} "$@"\n'
    )
    (directory / "ffmpeg").chmod(0o755)
    monkeypatch.setenv("PATH", f"{directory}:{os.environ['PATH']}")
    return directory


@pytest.fixture
def cluster(start_cluster, file_server, make_film, ffmpeg_directory):
    file_server.content = make_film().read_bytes()
    settings = {"allowed_hosts": [file_server.address], "webhook_secret": "the secret", "lease_s": 3}
    return start_cluster(
        {f"worker.{key}": value for key, value in settings.items()}, group_size=3, spares=0, gateways=0, workers=1
    )


def list_kinds(cluster):
    return {track["kind"] for track in list_tracks(cluster, "film")}


@pytest.mark.parametrize("change", ["deletion", "addition"])
def test_repeated_job_undoes_no_later_change(cluster, file_server, ffmpeg_directory, tmp_path, change):
    (ffmpeg_directory / "blocked").touch()
    job_id = create_job(cluster, "film", f"{file_server.url}/film.mp4", replace=True, thumbnails=True)
    wait_until((ffmpeg_directory / "waiting").exists, "the job makes thumbnails", 60)
    cluster.signal_process("worker-0", signal.SIGTERM)
    wait_until(lambda: not cluster.get_process_id("worker-0"), "the worker has ended", 60)
    (subtitles := tmp_path / "film.fr.srt").write_text(SUBTITLES)
    cluster.run(*(("delete", "film") if change == "deletion" else ("tracks", "add", "film", subtitles)))
    (ffmpeg_directory / "blocked").unlink()
    cluster.up()
    job = wait_for_job(cluster, job_id)
    if change == "deletion":
        assert cluster.list_title_names() == []
        assert job["warnings"] == ["the title has been deleted or replaced since the job published it"]
    else:
        assert list_kinds(cluster) >= {"subtitles", "thumbnails"} and job["warnings"] == []
    assert (job["state"], job["published_version"]) == ("succeeded", 1), job


def test_job_whose_worker_dies_after_the_publication_succeeds(cluster, file_server):
    def pause_worker(path, offset):
        cluster.signal_process("worker-0", signal.SIGSTOP)
        return 206

    file_server.choose_status = pause_worker
    job_id = create_job(cluster, "film", f"{file_server.url}/film.mp4", max_attempts=1, webhook_url=file_server.url)
    wait_until(cluster.list_title_names, "the title is published", 60)
    file_server.choose_status = lambda path, offset: 403
    assert not call_job_api(cluster, "POST", f"/{job_id}/cancel")["is_cancel_requested"]
    cluster.kill_processes("worker-0")
    cluster.up()
    for job in (wait_for_job(cluster, job_id), json.loads(file_server.posts[-1][1])):
        assert (job["state"], job["published_version"]) == ("succeeded", 1), job
        assert "has not reported its warnings" in job["warnings"][0]


def test_job_whose_thumbnails_fail_publishes_one_version(cluster, file_server, ffmpeg_directory):
    (ffmpeg_directory / "broken").touch()
    fields = {"replace": True, "thumbnails": True, "max_attempts": 2}
    job = wait_for_job(cluster, create_job(cluster, "film", f"{file_server.url}/film.mp4", **fields))
    assert get_title(cluster, "film")["version"] == 1
    assert (job["state"], job["published_version"]) == ("failed", 1) and "the video is saved, but" in job["error"], job


def test_job_and_webhook_name_what_is_left_out(cluster, file_server):
    # The subtitle URL returns the film, which has no cues.
    sources = [f"{file_server.url}/film.mp4", f"{file_server.url}/film.en.srt"]
    job = wait_for_job(cluster, create_job(cluster, "film", "", sources=sources, webhook_url=file_server.url))
    assert job["state"] == "succeeded" and "film.en.srt is left out" in job["warnings"][0], job
    assert json.loads(file_server.posts[-1][1])["warnings"] == job["warnings"]


@pytest.mark.long
@pytest.mark.parametrize("is_lost", [False, True])
def test_repeated_job_succeeds_only_with_its_prepared_copies(start_cluster, file_server, make_film, is_lost):
    """The slow links make the second copy of the new version outlast a request's timeout."""
    settings = {"worker.allowed_hosts": [file_server.address]}
    cluster = start_cluster(settings, groups=3, group_size=3, spares=0, gateways=0, workers=1, link_mbit=4)
    cluster.run("ingest", make_film(duration_s=2), "--title", "film")
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    file_server.content = make_film(bitrate_mbit=16).read_bytes()
    job_id = create_job(cluster, "film", f"{file_server.url}/film.mp4", replace=True, max_attempts=1)
    wait_until(lambda: call_job_api(cluster, "GET", f"/{job_id}")["published_version"], "the publication", 180)
    cluster.signal_process("worker-0", signal.SIGTERM)
    (group,) = {replica["group"] for replica in list_replicas(cluster, "film")}
    if is_lost:
        cluster.kill_processes(*list_group_nodes(cluster, group))
        wait_until(
            lambda: cluster.attempt("groups", "abandon", group, "--accept-data-loss").returncode == 0,
            "the abandonment",
            120,
        )
    wait_until(lambda: not cluster.get_process_id("worker-0"), "the worker has ended", 60)
    cluster.up()
    job = wait_for_job(cluster, job_id)
    assert (job["state"], get_title(cluster, "film")["version"]) == (
        ("failed", 1) if is_lost else ("succeeded", 2)
    ), job
    assert ("has been lost" in job["error"]) == is_lost, job
