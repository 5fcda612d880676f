"""Damage to a node's metadata files, and damage that only a replaced node can repair."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.support.cluster_state import pause_process, wait_for_event
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.polling import wait_until
from tests.support.stored_files import flip_byte, list_replica_files, wait_for_full_redundancy

DAMAGE_FUNCTIONS: dict[str, Callable[[Path], None]] = {
    "corrupt": lambda path: flip_byte(path, 20),
    "truncated": lambda path: os.truncate(path, 45),
    "empty": lambda path: os.truncate(path, 0),
    "missing": Path.unlink,
}
METADATA_PATTERNS = ["identity.json", "group.config", "markers.log", "positions/*", "replicas/*.manifest"]


@pytest.mark.parametrize("damage", DAMAGE_FUNCTIONS)
def test_each_metadata_file_is_damaged_on_another_node(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path, damage: str
) -> None:
    cluster = start_cluster(spares=0, gateways=0)
    film = make_film(30)
    cluster.run("ingest", film, "--title", "film")
    playback, crashed = cluster.play("film", output=tmp_path / "played.mp4"), cluster.play("film", "--from", 10)
    crashed.wait_for_unit(7)
    crashed.kill()
    for slot, pattern in enumerate(METADATA_PATTERNS):
        paths = list(Path(cluster.kill_node(0, slot)["data_directory"]).glob(pattern))
        assert paths
        for path in paths:
            DAMAGE_FUNCTIONS[damage](path)
        cluster.up()
        wait_until(lambda: cluster.run("verify", check=False).returncode == 0, f"{pattern} is repaired")
        wait_for_full_redundancy(cluster)

    cluster.kill_node(0, 7)
    resumed = cluster.play("--resume", crashed.stream_id)
    resumed.wait_for_unit(0)
    assert crashed.unit_indexes[-1] - resumed.unit_indexes[0] in (0, 1)
    assert cluster.export_title("film") == film.read_bytes()
    playback.assert_ends_without_stall()
    assert (tmp_path / "played.mp4").read_bytes() == film.read_bytes()


def test_former_holder_returns_with_the_only_copy_of_a_piece(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster({"headend.spare_delay_s": 1}, group_size=4, gateways=0)
    film = make_film()
    cluster.run("ingest", film, "--title", "film")
    flip_byte(list_replica_files(cluster.get_node(0, 1), "*.layer0")[0])
    with pause_process(cluster.get_node(0, 0)["pid"]):
        wait_for_event(cluster, "rebuild_completed")
        wait_until(lambda: cluster.run_json("titles", "--damaged"), "the damage is reported")
        playback = cluster.play("film", output=tmp_path / "played.mp4")
        assert playback.stream_id
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0, "the stripe is repaired", 60)
    assert playback.wait_for_exit() == 0, playback.events
    assert (tmp_path / "played.mp4").read_bytes() == film.read_bytes()
    wait_for_full_redundancy(cluster)
    cluster.kill_node(0, 2)
    assert cluster.export_title("film") == film.read_bytes()


def test_node_that_lost_its_identity_keeps_irreplaceable_pieces(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    for path in list_replica_files(cluster.get_node(0, 1), "*.layer0"):
        os.truncate(path, 0)
    Path(cluster.kill_node(0, 0)["data_directory"], "identity.json").unlink()
    cluster.up()
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0, "both slots are repaired", 60)
    assert cluster.export_title("film") == make_film().read_bytes()
