"""The Debian packages and `cmake --install`, used outside the checkout."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.support import programs
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster

BUILD_DIRECTORY = programs.PROGRAM_DIRECTORY.parent


def test_packaged_programs_start_a_cluster_ingest_and_play(
    start_cluster: StartCluster,
    make_film: MakeFilm,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    subprocess.run(
        [
            "cpack",
            "--config",
            BUILD_DIRECTORY / "CPackConfig.cmake",
            "-B",
            tmp_path,
            "-D",
            "CPACK_COMPONENTS_ALL=runtime",
        ],
        check=True,
    )
    [package] = tmp_path.glob("stripecast_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "root"], check=True)
    prefix = tmp_path / "root" / "usr"
    monkeypatch.setattr(programs, "PROGRAM_DIRECTORY", prefix / "bin")

    cluster = start_cluster()
    assert Path(f"/proc/{cluster.get_node(0, 0)['pid']}/exe").resolve() == prefix / "bin" / "stripecast-node"
    film = make_film(duration_s=2)
    cluster.run("ingest", film)
    cluster.play(film.stem, output=tmp_path / "output").assert_ends_without_stall()
    assert (tmp_path / "output").read_bytes() == film.read_bytes()
    assert cluster.request("GET", "/main.js", role=None).status == 200
    assert len(list((prefix / "lib" / "systemd" / "system").glob("*.service"))) == 5


def test_apt_resolves_the_dependencies_of_both_packages(tmp_path: Path) -> None:
    subprocess.run(["cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path], check=True)
    plan = subprocess.check_output(
        ["apt-get", "install", "--simulate", "--reinstall", *tmp_path.glob("*.deb")], text=True
    )
    assert "Conf stripecast " in plan and "Conf libstripecast-dev " in plan


def test_example_builds_against_the_installed_library_and_plays(
    cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    prefix, example_build = tmp_path / "prefix", tmp_path / "example"
    example = prefix / "share" / "stripecast" / "examples" / "play_title"
    subprocess.run(
        ["cmake", "--install", BUILD_DIRECTORY, "--prefix", prefix, "--component", "development"], check=True
    )
    subprocess.run(
        ["cmake", "-GNinja", "-S", example, "-B", example_build, f"-DCMAKE_PREFIX_PATH={prefix}"], check=True
    )
    subprocess.run(["nice", "cmake", "--build", example_build], check=True)

    film = make_film(duration_s=2)
    cluster.run("ingest", film)
    command = [str(example_build / "play_title"), cluster.headend_urls[0], film.stem]
    environment = os.environ | {"STRIPECAST_TOKEN": cluster.issue_token("backend")}
    assert subprocess.check_output(command, env=environment, timeout=60) == film.read_bytes()
