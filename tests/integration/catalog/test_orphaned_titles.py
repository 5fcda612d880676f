"""The titles of an abandoned group can be exported from its former nodes, as docs/runbooks.md describes."""

from pathlib import Path
from typing import Any

import pytest

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster, kill_process
from tests.support.media_samples import SUBTITLES
from tests.support.polling import wait_until
from tests.support.stored_files import flip_byte, list_replica_files
from tests.support.title_replicas import list_replicas


def list_orphaned_nodes(cluster: LocalCluster) -> list[Any]:
    return [node for node in cluster.get_status()["nodes"] if node["state"] == "orphaned"]


@pytest.mark.parametrize("answering_count", [0, 1])
def test_export_from_an_abandoned_group(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path, answering_count: int
) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    assert "no node is orphaned" in cluster.run("titles", "--orphaned", check=False).stderr
    cluster.run("groups", "drain", 0)
    cluster.run("ingest", make_film(seed=1), "--title", "Amélie")
    cluster.run("ingest", make_film(), "--title", "Amélie", "--replace")
    cluster.run("ingest", make_film(seed=1), "--title", "deleted")
    cluster.run("delete", "deleted")
    for slot in range(answering_count, 4):
        cluster.kill_node(1, slot)
    cluster.run("groups", "drain", 0, "--cancel")
    cluster.run("groups", "abandon", 1, "--accept-data-loss")
    cluster.up()
    wait_until(lambda: len(list_orphaned_nodes(cluster)) == 4 - answering_count, "the returning nodes are orphaned")
    assert cluster.list_title_names() == []
    assert cluster.list_title_names("--orphaned") == ["Amélie"]
    assert "no orphaned node has" in cluster.run("export", "deleted", "--orphaned", "-o", "-", check=False).stderr

    first_node, second_node = list_orphaned_nodes(cluster)[:2]
    for path in list_replica_files(first_node, "*.layer0"):
        flip_byte(path)
    export_path = tmp_path / "film.mp4"
    cluster.run("export", "Amélie", "--orphaned", "-o", export_path)
    assert export_path.read_bytes() == make_film().read_bytes()

    kill_process(first_node["pid"])
    backup_path = tmp_path / "film.stripecast"
    cluster.run("export", "Amélie", "--orphaned", "--backup", "-o", backup_path)
    cluster.run("ingest", backup_path)
    assert [replica["group"] for replica in list_replicas(cluster, "Amélie")] == [0]
    assert cluster.export_title("Amélie") == make_film().read_bytes()

    kill_process(second_node["pid"])
    failed = cluster.run("export", "Amélie", "--orphaned", "-o", tmp_path / "partial.mp4", check=False)
    assert failed.returncode == 1 and "no running node has the files of slot" in failed.stderr
    assert not (tmp_path / "partial.mp4").exists()


def test_backup_of_tracks_from_an_abandoned_group(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    cluster.run("groups", "drain", 0)
    cluster.run("ingest", make_film(), make_film(seed=1), "--title", "film")
    (tmp_path / "film.en.srt").write_text(SUBTITLES)
    cluster.run("tracks", "add", "film", tmp_path / "film.en.srt")
    (title,) = cluster.run_json("titles")
    for slot in range(4):
        cluster.kill_node(1, slot)
    cluster.run("groups", "drain", 0, "--cancel")
    cluster.run("groups", "abandon", 1, "--accept-data-loss")
    cluster.up()
    wait_until(lambda: len(list_orphaned_nodes(cluster)) == 4, "the returning nodes are orphaned")
    assert cluster.run_json("titles", "--orphaned") == [title]
    cluster.run("export", "film", "--orphaned", "--backup", "-o", tmp_path / "film.stripecast")
    (restored,) = cluster.run_json("ingest", tmp_path / "film.stripecast")
    assert (restored["tracks"], restored["renditions"]) == (title["tracks"], title["renditions"])
