"""Fixtures for the tests that run real processes."""

import functools
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.support.file_server import FileServer, run_file_server
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.isolation import KnownIssue, has_private_namespaces, make_isolated_command
from tests.support.local_cluster import LocalCluster
from tests.support.minio_server import MinioServer, run_minio
from tests.support.programs import REPOSITORY


ISOLATED_TIMEOUT_S = 600


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: not item.get_closest_marker("long"))


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    """Runs a test with the marker `isolated` in a new pytest process, which has private namespaces."""
    if not pyfuncitem.get_closest_marker("isolated") or has_private_namespaces():
        return None
    options = ["--quiet", "-m", "", "-p", "no:cacheprovider", f"--basetemp={pyfuncitem.funcargs['tmp_path']}/isolated"]
    command = make_isolated_command(sys.executable, "-m", "pytest", *options, pyfuncitem.nodeid)
    result = subprocess.run(
        command, cwd=REPOSITORY, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=ISOLATED_TIMEOUT_S
    )
    if result.returncode != 0:
        pytest.fail(result.stdout + result.stderr, pytrace=False)
    if "1 xfailed" in result.stdout.splitlines()[-1]:
        raise KnownIssue()
    return True


@pytest.fixture(autouse=True)
def prepare_environment(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    """Keeps the tests away from a cluster that the developer has selected. Each test gets a `tmp_path`."""
    monkeypatch.chdir(REPOSITORY)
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
        cluster.end_processes()
        # Removing cluster.toml releases the ports.
        for path in cluster.directory.iterdir():
            if path.name not in ("config", "logs"):
                shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink()
    crash_reports = [report for cluster in clusters for report in cluster.find_crash_reports()]
    assert not crash_reports, "\n".join(crash_reports)


@pytest.fixture
def cluster(start_cluster: StartCluster) -> LocalCluster:
    """The default cluster: one group of eight nodes, a spare, a head-end and a gateway."""
    return start_cluster()


@pytest.fixture
def minio(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[MinioServer]:
    """The commands of the test get its endpoint and credentials from the environment."""
    with run_minio(tmp_path / "minio") as server:
        for name, value in server.get_environment().items():
            monkeypatch.setenv(name, value)
        yield server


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


@pytest.fixture
def file_server(monkeypatch: pytest.MonkeyPatch) -> Iterator[FileServer]:
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with run_file_server() as server:
        yield server
