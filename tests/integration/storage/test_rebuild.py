"""Rebuild onto spares, and nodes that return with an intact, stale or empty disk."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY
from tests.support.stored_files import (
    destroy_node,
    flip_byte,
    list_replica_files,
    read_node_metric,
    wait_for_full_redundancy,
)

SHORT_SPARE_DELAY = {"headend.spare_delay_s": 1}


def test_all_nodes_are_destroyed_in_turn_under_load(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(SHORT_SPARE_DELAY, spares=8, gateways=0)
    films = {"one-unit": make_film(2), "short": make_film(), "long": make_film(60, 2)}
    for name, film in films.items():
        cluster.run("ingest", film, "--title", name)
    playback = cluster.play("long", output=tmp_path / "played.mp4")
    playback.wait_for_unit(0)
    playbacks = [playback]
    for slot in range(8):
        playbacks.append(cluster.play("short"))
        wait_for_full_redundancy(cluster, destroy_node(cluster, 0, slot))

    for playback in playbacks:
        playback.assert_ends_without_stall()
    assert (tmp_path / "played.mp4").read_bytes() == films["long"].read_bytes()
    assert [report["damaged_piece_count"] for report in cluster.run_json("verify")] == [0] * len(films)
    cluster.kill_node(0, 3)
    for name, film in films.items():
        assert cluster.export_title(name) == film.read_bytes()


def test_rebuild_resumes_after_a_crash(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(SHORT_SPARE_DELAY, group_size=3, gateways=0, link_mbit=10)
    cluster.run("ingest", make_film(60, 2), "--title", "film")
    spare = next(node for node in cluster.get_status()["nodes"] if node["slot"] is None)
    expected_bytes = list_replica_files(cluster.get_node(0, 0), "*.layer0")[0].read_bytes()
    old_holder = destroy_node(cluster, 0, 0)
    wait_until(lambda: list_replica_files(spare), "the rebuild starts")
    wait_until(lambda: read_node_metric(spare, "rebuild_bytes_total") > len(expected_bytes) / 2, "half is rebuilt")
    kill_process(spare["pid"])
    cluster.up()
    wait_until(lambda: list_replica_files(spare, "*.manifest"), "the replica is rebuilt")
    wait_for_full_redundancy(cluster, old_holder)

    assert list_replica_files(spare, "*.layer0")[0].read_bytes() == expected_bytes
    assert read_node_metric(spare, "rebuild_bytes_total") < 0.8 * len(expected_bytes)


@pytest.mark.sanitized
def test_lost_stripe_blocks_nothing_and_is_repaired_later(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(SHORT_SPARE_DELAY, group_size=4, gateways=0)
    film = make_film()
    cluster.run("ingest", film, "--title", "damaged")
    survivor_file = list_replica_files(cluster.get_node(0, 1), "*.layer0")[0]
    cluster.run("ingest", film, "--title", "intact")
    flip_byte(survivor_file)
    destroy_node(cluster, 0, 0)

    assert wait_until(lambda: cluster.list_title_names("--damaged"), "the damage is reported") == ["damaged"]
    wait_until(lambda: cluster.run("verify", "intact", check=False).returncode == 0, "the other title is rebuilt")
    assert "slot 0 has 1 damaged pieces" in cluster.run("verify", "damaged", check=False).stderr
    assert cluster.run("export", "damaged", "-o", "/dev/null", check=False).returncode != 0

    cluster.kill_node(0, 0)
    flip_byte(survivor_file)
    cluster.up()
    wait_until(lambda: not cluster.list_title_names("--damaged"), "the stripe is repaired", 60)
    assert cluster.run_json("verify", "damaged")[0]["damaged_piece_count"] == 0
    assert cluster.export_title("damaged") == film.read_bytes()


def test_two_lost_disks_are_reported_and_repaired_from_the_source(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(spares=2, gateways=0)
    film = make_film()
    cluster.run("ingest", film, "--title", "film")
    for node in [destroy_node(cluster, 0, slot) for slot in (2, 6)]:
        cluster.run("nodes", "replace", node["name"], "--force")
    assert wait_until(lambda: cluster.list_title_names("--damaged"), "the damage is reported") == ["film"]

    wait_until(lambda: cluster.get_status()["groups"][0]["redundancy"] == "damaged", "the rebuilds have ended", 60)
    cluster.run("ingest", film, "--title", "film")
    assert cluster.get_status()["groups"][0]["redundancy"] == "full"
    assert cluster.list_title_names("--damaged") == []
    assert cluster.export_title("film") == film.read_bytes()


def test_double_failures_are_repaired_from_another_replica(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=2, gateways=0)
    cluster.run("ingest", make_film(60, 2), "--title", "film")
    group = 1 if list_replica_files(cluster.get_node(0, 0)) else 0
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    nodes = [cluster.get_node(group, slot) for slot in range(3)]
    wait_until(lambda: all(list_replica_files(node, "*.manifest") for node in nodes), "the title is copied")
    paths = [list_replica_files(node, "*.layer0")[0] for node in nodes[:2]]
    expected_contents = [path.read_bytes() for path in paths]

    for path in paths:
        flip_byte(path)
    wait_until(lambda: cluster.run_json("verify")[0]["repaired_piece_count"], "the copy is published and verified")
    wait_until(lambda: [path.read_bytes() for path in paths] == expected_contents, "the stripe is repaired")

    for node in [destroy_node(cluster, group, slot) for slot in range(2)]:
        cluster.run("nodes", "replace", node["name"], "--force")
    spares = [cluster.get_node(group, slot) for slot in range(2)]
    wait_until(lambda: all(list_replica_files(spare, "*.manifest") for spare in spares), "both slots are rebuilt")
    assert [list_replica_files(spare, "*.layer0")[0].read_bytes() for spare in spares] == expected_contents


def test_stale_disk_catches_up(cluster: LocalCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    film = make_film()
    cluster.run("ingest", film, "--title", "deleted")
    node = cluster.kill_node(0, 4)
    shutil.copytree(node["data_directory"], tmp_path / "snapshot")
    cluster.up()
    wait_for_full_redundancy(cluster)
    cluster.run("delete", "deleted")
    wait_until(lambda: not list_replica_files(node), "the title's files are removed")
    cluster.run("ingest", film, "--title", "added")
    expected_files = list_replica_files(node)

    destroy_node(cluster, 0, 4)
    (tmp_path / "snapshot").rename(node["data_directory"])
    cluster.up()
    wait_until(lambda: list_replica_files(node) == expected_files, "the node has only the added title", timeout_s=10)
    assert read_node_metric(cluster.get_node(0, 4), "catch_up_bytes_total") > 0
    cluster.kill_node(0, 0)
    assert cluster.export_title("added") == film.read_bytes()


def test_replaced_node_keeps_its_files_until_it_is_reassigned(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(SHORT_SPARE_DELAY, group_size=4, gateways=0)
    film = make_film()
    cluster.run("ingest", film, "--title", "film")
    old_holder = cluster.kill_node(0, 0)
    old_files = list_replica_files(old_holder)
    wait_for_full_redundancy(cluster, old_holder)
    cluster.up()
    assert list_replica_files(old_holder) == old_files

    wait_for_full_redundancy(cluster, destroy_node(cluster, 0, 1))
    expected_names = ["0-1" + path.name[3:] for path in old_files]
    wait_until(
        lambda: [path.name for path in list_replica_files(old_holder)] == expected_names,
        "the node has only its new slot's files",
    )
    cluster.kill_node(0, 2)
    assert cluster.export_title("film") == film.read_bytes()


def test_restarted_node_serves_without_a_headend(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(60, 2), "--title", "film")
    restarted_node, lost_node = cluster.get_node(0, 0), cluster.get_node(0, 1)
    playback = cluster.play("film", "--from", 28)
    playback.wait_for_unit(14)
    cluster.kill_all("headends")
    kill_process(restarted_node["pid"])
    config_file = cluster.directory / "config" / f"{restarted_node['name']}.toml"
    with subprocess.Popen([PROGRAM_DIRECTORY / "stripecast-node", "--config", config_file]) as process:
        try:
            playback.wait_for_unit(18)
            kill_process(lost_node["pid"])
            playback.assert_ends_without_stall()
        finally:
            process.kill()
