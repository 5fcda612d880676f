"""No change of a title lowers its number of prepared copies, and a command succeeds only once the nodes have it."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest

from tests.support.api_calls import count_replicas, fail_nodes, list_group_nodes
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, SUBTITLES, encode_media
from tests.support.polling import wait_until
from tests.support.tcp_proxies import spawn_cli_through_proxy
from tests.support.title_replicas import count_replica_files, list_replicas
from tests.support.title_tracks import list_tracks


def locate_film(cluster: LocalCluster) -> Any:
    return cluster.request("GET", "/v1/titles/film").json


def list_complete_groups(cluster: LocalCluster) -> set[int]:
    """Returns the groups that serve every track of the current revision."""
    location = locate_film(cluster)
    replicas = [entry["replica"] for entry in location["replicas"] if not entry["is_retiring"]]
    tracks = set(location["title"]["track_revisions"][-1]["tracks"])
    groups = {replica["group"] for replica in replicas}
    return {group for group in groups if tracks == {item["track"] for item in replicas if item["group"] == group}}


def list_video_replica_ids(cluster: LocalCluster) -> set[str]:
    return {replica["replica_id"] for replica in list_replicas(cluster, "film") if replica["track"] == 0}


@contextmanager
def run_in_background(cluster: LocalCluster, *arguments: object) -> Iterator[subprocess.Popen[Any]]:
    """Kills the command at the end."""
    with cluster.spawn_cli(*arguments) as command:
        try:
            yield command
        finally:
            command.kill()


def test_replaced_metadata_keeps_both_copies(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, gateways=0)
    film, metadata = encode_media(tmp_path / "film.mp4", f"{H264} {AAC}"), tmp_path / "metadata.json"
    (tmp_path / "film.de.srt").write_text(SUBTITLES)
    metadata.write_text('{"rating": 0}')
    cluster.run("ingest", film, "--metadata", metadata)
    cluster.run("tracks", "remove", "film", list_tracks(cluster, "film", "subtitles")[0]["track_id"])
    groups = set(cluster.run_json("titles", "prepare", "film", "--replicas", 2)["groups"])
    video_replica_ids = list_video_replica_ids(cluster)
    for rating in (1, 2):
        metadata.write_text(f'{{"rating": {rating}}}')
        cluster.run("tracks", "add", "film", "--metadata", metadata)
        assert list_complete_groups(cluster) == groups
    assert list_video_replica_ids(cluster) == video_replica_ids


def test_preparation_waits_for_a_track_that_a_copy_lacks(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{H264} {AAC}"))
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    for language in ("de", "fr", "es"):
        (subtitles := tmp_path / f"later.{language}.srt").write_text(SUBTITLES)
        with cluster.spawn_cli("tracks", "add", "film", subtitles) as addition:
            while addition.poll() is None or list_complete_groups(cluster) != {0, 1}:
                status = cluster.request("GET", "/v1/titles/film/preparation").json
                assert (status["fits"], status["groups"]) == (True, [0, 1])
        assert addition.returncode == 0


@pytest.mark.parametrize("change", ["conversion", "replacement"])
def test_new_version_has_its_copies_before_the_old_ones_are_erased(
    start_cluster: StartCluster, make_film: MakeFilm, change: str
) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    old_replicas = list_replicas(cluster, "film")
    fail_nodes(cluster, list_group_nodes(cluster, 1)[0])  # A degraded group takes no ingest, but keeps a copy.
    if change == "conversion":
        cluster.run("titles", "convert", "film")
    else:
        cluster.run("ingest", make_film(seed=1), "--title", "film", "--as-tracks", "--replace")
    assert list_complete_groups(cluster) == {0, 1}
    wait_until(lambda: count_replica_files(cluster, old_replicas[0]) == 0, "the old version is erased")


@pytest.mark.parametrize("change", ["addition", "removal"])
def test_repeated_change_of_tracks_fails_until_every_copy_has_stored_it(
    start_cluster: StartCluster, tmp_path: Path, change: str
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, gateways=0)
    (tmp_path / "film.de.srt").write_text(SUBTITLES)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{H264} {AAC}"))
    groups = cluster.run_json("titles", "prepare", "film", "--replicas", 2)["groups"]
    command = ("tracks", "add", "film", encode_media(tmp_path / "dub.fr.m4a", f"-vn -ar 44100 {AAC}"))
    if change == "removal":
        command = ("tracks", "remove", "film", list_tracks(cluster, "film", "subtitles")[0]["track_id"])
    earlier_title, nodes = locate_film(cluster)["title"], list_group_nodes(cluster, groups[1])
    fail_nodes(cluster, *nodes)
    with run_in_background(cluster, *command):
        wait_until(lambda: locate_film(cluster)["title"] != earlier_title, "the change is in the catalog", 60)

    result = cluster.attempt(*command)
    assert result.returncode == 1 and f"nodes of group {groups[1]}" in result.stderr
    cluster.start_processes(*nodes)
    assert "already has this change" in cluster.run(*command).stdout


def test_repeated_conversion_fails_until_the_nodes_have_stored_it(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    old_group = list_replicas(cluster, "film")[0]["group"]
    nodes: list[str] = []

    def kill_new_group(data: bytes) -> bool:
        if b"/publish" in data and not nodes:
            [group] = [group for group, count in count_replicas(cluster).items() if count and group != old_group]
            nodes.extend(list_group_nodes(cluster, group))
            cluster.kill_processes(*nodes)
        return True

    with spawn_cli_through_proxy(cluster, kill_new_group, "titles", "convert", "film") as conversion:
        wait_until(lambda: locate_film(cluster)["title"]["tracks"], "the conversion is in the catalog", 60)
        conversion.kill()

    assert cluster.attempt("titles", "convert", "--all").returncode == 1
    cluster.start_processes(*nodes)
    assert cluster.run_json("titles", "convert", "film")[0]["result"] == "already_converted"
