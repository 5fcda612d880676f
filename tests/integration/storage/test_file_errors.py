"""Failed syncs (EIO) are never acknowledged, and a lack of descriptors (EMFILE) is not damage."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.cluster_state import get_server, wait_for_event
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import compile_preload_library
from tests.support.stored_files import read_node_metric

GROUP_SIZE = 3


@pytest.fixture
def cluster(start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> LocalCluster:
    library_path = compile_preload_library("file_errors.cc", tmp_path)
    monkeypatch.setenv("FILE_ERROR_DIRECTORY", str(tmp_path))
    monkeypatch.setenv("LD_PRELOAD", library_path)
    return start_cluster(group_size=GROUP_SIZE, spares=0, gateways=0)


@contextlib.contextmanager
def fail_calls(cluster: LocalCluster, call: str, path_pattern: str) -> Iterator[None]:
    link = cluster.directory.with_name(call)
    link.symlink_to(path_pattern)
    try:
        yield
    finally:
        link.unlink()


@pytest.mark.parametrize(
    "call, path_pattern",
    [("fdatasync", "replicas/*.partial"), ("fdatasync", "replicas/*.manifest.tmp"), ("fsync", "replicas")],
)
def test_ingest_starts_again_after_a_failed_sync(
    cluster: LocalCluster, make_film: MakeFilm, call: str, path_pattern: str
) -> None:
    command = cluster.make_command("ingest", make_film(), "--title", "film")
    with fail_calls(cluster, call, f"*/node-1/{path_pattern}"):
        ingest = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        assert ingest.stderr and "cannot sync" in ingest.stderr.readline()
        assert cluster.run_json("titles") == []
    ingest.communicate(timeout=90)
    assert ingest.returncode == 0
    wait_until(
        lambda: len(list(cluster.directory.glob("data/*/replicas/*"))) == 2 * GROUP_SIZE,
        "the files of the failed attempt are removed",
    )
    cluster.kill_node(0, 0)
    assert cluster.export_title("film") == make_film().read_bytes()


def test_ingest_waits_until_its_commit_marker_is_synced(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "first")
    with fail_calls(cluster, "fdatasync", "*/markers.log*"):
        ingest = subprocess.Popen(cluster.make_command("ingest", make_film(), "--title", "second"))
        # The log is rewritten, since a later sync of the same file could succeed without the lost pages.
        wait_until(lambda: list(cluster.directory.glob("data/*/markers.log.tmp")), "a node rewrites its log")
        with pytest.raises(subprocess.TimeoutExpired):
            ingest.wait(2)
    assert ingest.wait(60) == 0


def test_resume_waits_until_its_epoch_is_synced(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    stream_id = Backend(cluster).admit(title="film", start_s=9).json["stream_id"]
    with fail_calls(cluster, "fdatasync", "*/positions/*"):
        playback = cluster.play("--resume", stream_id)
        with pytest.raises(subprocess.TimeoutExpired):
            playback.wait_for_exit(3)
        assert playback.events == []
    playback.wait_for_unit(0)
    assert playback.unit_indexes[0] == 4


def test_idle_node_whose_syncs_fail_loses_its_slot(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.up(spares=1)
    node = cluster.get_node(0, 1)
    with fail_calls(cluster, "fdatasync", f"*/{node['name']}/*"):
        health_url = f"http://{node['http_address']}/healthz"
        wait_until(lambda: cluster.request("GET", health_url, role=None).status == 503, "the node reports its disk")
        wait_for_event(cluster, "rebuild_completed")
        assert get_server(cluster, node["name"])["state"] == "disk_failed"
        cluster.run("ingest", make_film(), "--title", "film")


def test_lack_of_descriptors_starts_no_repair(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    node = cluster.get_node(0, 1)
    with fail_calls(cluster, "open", f"*/{node['name']}/replicas/*.layer0"):
        assert cluster.export_title("film") == make_film().read_bytes()
        assert "Too many open files" in cluster.run("verify", check=False).stderr
    assert read_node_metric(node, "piece_read_failures_total") > 0
    cluster.play("film", "--from", 12).assert_ends_without_stall()
    assert cluster.run_json("verify")[0]["damaged_piece_count"] == 0
    assert read_node_metric(node, "repaired_pieces_total") == 0
