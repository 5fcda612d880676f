"""Positions after the data directories of a whole cluster have been restored from a backup."""

import contextlib
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.backend import Backend
from tests.support.cluster_state import is_admitting, pause_process
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import kill_process
from tests.support.polling import wait_until
from tests.support.programs import make_command


def restore_as_new_files(backup: Path, directory: Path) -> None:
    shutil.rmtree(directory)
    shutil.copytree(backup, directory)


def restore_in_place(backup: Path, directory: Path) -> None:
    subprocess.run(["cp", "--archive", "--no-target-directory", backup, directory], check=True)


@pytest.mark.parametrize(("group_size", "restore"), [(3, restore_as_new_files), (8, restore_in_place)])
def test_restored_servers_do_not_resume_at_the_backups_position_while_a_node_is_down(
    start_cluster: StartCluster, make_film: MakeFilm, group_size: int, restore: Callable[[Path, Path], None]
) -> None:
    cluster = start_cluster(group_size=group_size, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    status = cluster.get_status()
    absent_node, *restored_servers = status["nodes"] + status["metadata"]
    playback = cluster.play("film")
    playback.wait_for_unit(1)
    with contextlib.ExitStack() as pauses:
        for server in restored_servers:
            pauses.enter_context(pause_process(server["pid"]))
        shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
    playback.wait_for_unit(4)
    playback.kill()

    with pause_process(absent_node["pid"]):
        for server in status["headends"] + restored_servers:
            kill_process(server["pid"])
        for name in (server["name"] for server in restored_servers):
            restore(cluster.directory / "backup" / name, cluster.directory / "data" / name)
        start = subprocess.Popen(make_command("cluster", "up", cluster.directory, "--detach"))
        wait_until(lambda: is_admitting(cluster), "the restored nodes admit a viewer")
        early_resume = cluster.request("POST", f"/v1/streams/{playback.stream_id}/resume")
    start.wait()
    assert early_resume.status == 503
    assert Backend(cluster).call("POST", playback.stream_id, "resume").json["start_s"] >= 6
