"""Damaged files are never exported, and are repaired by reads, by `verify` and by the periodic scrub."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster_state import pause_process
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.stored_files import flip_byte, list_replica_files
from tests.support.title_replicas import count_replica_files, list_replicas


@pytest.mark.sanitized
def test_verify_repairs_data_parity_and_manifests(cluster: LocalCluster, make_film: MakeFilm) -> None:
    cluster.run("ingest", make_film(), "--title", "film")
    for slot in range(8):  # The first piece of one of the slots is a parity.
        expected_contents = {path: path.read_bytes() for path in list_replica_files(cluster.get_node(0, slot))}
        cluster.run("verify")  # Loads the manifest, so that the scrub is the first to read the damaged file.
        for path in expected_contents:
            flip_byte(path)
        (report,) = cluster.run_json("verify")
        assert (report["damaged_piece_count"], report["repaired_piece_count"]) == (2, 2)
        assert {path: path.read_bytes() for path in expected_contents} == expected_contents


def test_periodic_scrub_repairs_a_truncated_file(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster({"node.scrub_interval_s": 2}, group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film())
    (path,) = list_replica_files(cluster.get_node(0, 2), "*.layer0")
    expected_bytes = path.read_bytes()
    os.truncate(path, 1000)
    wait_until(lambda: path.read_bytes() == expected_bytes, "the file is repaired")


@pytest.mark.parametrize("slot_offset", [0, 1], ids=["found-by-manifest-read", "found-by-piece-read"])
def test_node_recovers_from_damage_to_every_file(cluster: LocalCluster, make_film: MakeFilm, slot_offset: int) -> None:
    film = make_film(60, 2)
    cluster.run("ingest", film, "--title", "film")
    replica_id = int(list_replicas(cluster, "film")[0]["replica_id"], 16)  # Selects the slot that sends the manifest.
    node = cluster.kill_node(0, (replica_id + slot_offset) % 8)
    expected_contents = {path: path.read_bytes() for path in list_replica_files(node)}
    for path in [*expected_contents, Path(node["data_directory"], "markers.log")]:
        path.write_bytes(bytes(path.stat().st_size))
    cluster.up()

    assert cluster.export_title("film") == film.read_bytes()
    wait_until(lambda: {path: path.read_bytes() for path in expected_contents} == expected_contents, "all is repaired")


def test_export_with_a_silent_node(cluster: LocalCluster, make_film: MakeFilm) -> None:
    film = make_film(60, 2)
    cluster.run("ingest", film, "--title", "film")
    with pause_process(cluster.get_node(0, 2)["pid"]):
        assert cluster.export_title("film") == film.read_bytes()


@pytest.mark.parametrize("command", [["verify"], ["export", "film", "-o", os.devnull]], ids=["verify", "export"])
def test_title_is_damaged_as_soon_as_a_command_fails(
    start_cluster: StartCluster, make_film: MakeFilm, command: list[str]
) -> None:
    cluster = start_cluster(group_size=3, spares=0, headends=2, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    for slot in (0, 1):
        flip_byte(list_replica_files(cluster.get_node(0, slot), "*.layer0")[0])
    token = cluster.issue_token("backend")
    assert cluster.run(*command, check=False).returncode == 1
    for url in cluster.headend_urls:
        assert len(cluster.request("GET", f"{url}/v1/titles?damaged=true", token=token).json["titles"]) == 1

    assert cluster.run_json("ingest", make_film(), "--title", "film")[0]["result"] == "saved"
    assert cluster.export_title("film") == make_film().read_bytes()
    assert cluster.list_title_names("--damaged") == []


def test_verify_follows_a_replacement_and_skips_a_deleted_title(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=3, spares=0, gateways=0, link_mbit=10)
    for name in ("a", "b", "c"):
        cluster.run("ingest", make_film(), "--title", name)
    (replaced_replica,) = list_replicas(cluster, "b")
    with subprocess.Popen(cluster.make_command("verify"), stdout=subprocess.PIPE, text=True) as verification:
        assert verification.stdout and verification.stdout.readline().startswith('"a": OK')
        with pause_process(verification.pid):
            cluster.run("delete", "c")
            cluster.run("ingest", make_film(4), "--title", "b", "--replace")
            wait_until(lambda: count_replica_files(cluster, replaced_replica) == 0, "the old version is erased")
        assert [line.split(";")[0] for line in verification.stdout] == ['"b": OK']
    assert verification.returncode == 0
