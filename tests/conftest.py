"""Fixtures for the tests that run real processes."""

import functools
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.programs import REPOSITORY


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch: pytest.MonkeyPatch) -> None:
    """Keeps the tests away from a cluster that the developer has selected."""
    for name in ("STRIPECAST_CLUSTER", "STRIPECAST_TOKEN"):
        monkeypatch.delenv(name, raising=False)


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[StartCluster]:
    """Starts clusters with the arguments of LocalCluster.up. A crash of any daemon fails the test; the logs stay."""
    clusters: list[LocalCluster] = []

    def start_new_cluster(settings: dict[str, object] | None = None, **flags: float) -> LocalCluster:
        clusters.append(LocalCluster(tmp_path / f"cluster-{len(clusters)}"))
        clusters[-1].up(settings, **flags)
        return clusters[-1]

    yield start_new_cluster
    for cluster in clusters:
        cluster.down()
        shutil.rmtree(cluster.directory / "data")
        (cluster.directory / "cluster.toml").unlink()  # Releases the ports.
    crash_reports = [report for cluster in clusters for report in cluster.find_crash_reports()]
    assert not crash_reports, "\n".join(crash_reports)


@pytest.fixture
def cluster(start_cluster: StartCluster) -> LocalCluster:
    """The default cluster: one group of eight nodes, a spare, a head-end and a gateway."""
    return start_cluster()


@pytest.fixture(scope="session")
def make_film(tmp_path_factory: pytest.TempPathFactory) -> Iterator[MakeFilm]:
    """Generates a film with 2 s GOPs, whose export equals the file. Tests share the result and must not change it."""
    directory = tmp_path_factory.mktemp("films")

    @functools.cache
    def generate_film(duration_s: int = 16, bitrate_mbit: float = 1, seed: int = 0, extension: str = "mp4") -> Path:
        path = directory / f"film-{duration_s}s-{round(1000 * bitrate_mbit)}k-{seed}.{extension}"
        arguments = [path, duration_s, bitrate_mbit, seed]
        subprocess.run([REPOSITORY / "scripts" / "generate-film", *map(str, arguments)], check=True)
        return path

    yield generate_film
    shutil.rmtree(directory)
