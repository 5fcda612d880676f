"""An ingest leaves its title either absent, or complete and able to lose a node."""

import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.stored_files import wait_for_full_redundancy

GROUP_SIZE = 4
# Each step of an ingest is recognized by the number of new files that match a pattern.
INGEST_STEPS = {
    "writing": ("*.layer0*", 1),
    "first-slot-synced": ("*.layer0", 1),
    "first-slot-prepared": ("*.manifest", 1),
    "all-slots-prepared": ("*.manifest", GROUP_SIZE),
}


def find_cluster_files(cluster: LocalCluster, pattern: str) -> set[Path]:
    return set(cluster.directory.glob(f"data/*/replicas/{pattern}"))


def ingest_until_step(cluster: LocalCluster, film: Path, step: str, *options: str) -> subprocess.Popen[bytes]:
    """Starts the ingest of a title that is named `step`, and returns as soon as it has reached that step."""
    pattern, file_count = INGEST_STEPS[step]
    old_files = find_cluster_files(cluster, pattern)
    process = subprocess.Popen(cluster.make_command("ingest", film, "--title", step, *options))
    while len(find_cluster_files(cluster, pattern) - old_files) < file_count:
        assert process.poll() in (None, 0)
        time.sleep(0.0002)
    return process


@pytest.mark.parametrize("options", [(), ("--as-tracks",)], ids=["interleaved", "tracks"])
@pytest.mark.parametrize("target", ["client", "nodes", "headends", "metadata"])
def test_kill_at_each_step(
    start_cluster: StartCluster, make_film: MakeFilm, target: str, options: tuple[str, ...]
) -> None:
    cluster = start_cluster({"headend.catalog.ingest_timeout_s": 15}, group_size=GROUP_SIZE, spares=0, gateways=0)
    film = make_film(60, 2)
    cluster.run("ingest", film, "--title", "undisturbed", *options)
    expected_export = cluster.export_title("undisturbed") if options else film.read_bytes()
    file_count_per_title = 2 * GROUP_SIZE * (2 if options else 1)
    acknowledged_titles = set()
    for step in INGEST_STEPS:
        status = cluster.get_status()
        ingest = ingest_until_step(cluster, film, step, *options)
        if target == "client":
            ingest.kill()
        else:
            kill_process(status[target][0]["pid"])
        cluster.up()
        if ingest.wait(120) == 0:
            acknowledged_titles.add(step)
        wait_for_full_redundancy(cluster)

    def has_only_published_files() -> bool:
        return len(find_cluster_files(cluster, "*")) == file_count_per_title * len(cluster.run_json("titles"))

    wait_until(has_only_published_files, "the files of aborted attempts are removed", 60)
    listed_titles = set(cluster.list_title_names())
    assert acknowledged_titles <= listed_titles
    assert all(report["damaged_piece_count"] == 0 for report in cluster.run_json("verify"))
    cluster.kill_node(0, 1)
    for name in listed_titles:
        assert cluster.export_title(name) == expected_export


@pytest.mark.sanitized
def test_retry_in_another_group(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(groups=2, group_size=GROUP_SIZE, spares=0, gateways=0)
    film = make_film(60, 2)
    pids = [cluster.get_node(group, 0)["pid"] for group in (0, 1)]
    ingest = ingest_until_step(cluster, film, "writing")
    ingest.send_signal(signal.SIGSTOP)
    first_group = int(find_cluster_files(cluster, "*").pop().name[0])
    os.kill(pids[first_group], signal.SIGKILL)
    ingest.send_signal(signal.SIGCONT)

    assert ingest.wait(60) == 0
    assert cluster.export_title("writing") == film.read_bytes()


def test_no_title_is_saved_without_every_slot(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(spares=0, gateways=0)
    film = make_film()
    cluster.kill_node(0, 5)
    result = cluster.run("ingest", film, check=False)
    assert result.returncode != 0
    assert "slot 5" in result.stderr
    assert cluster.run_json("titles") == []
