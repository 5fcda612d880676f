"""All tracks of a title are copied, changed, restored and moved together."""

from collections import defaultdict
from pathlib import Path
from typing import Any


from tests.support.api_calls import wait_for_catalog
from tests.support.etcd_faults import erase_etcd, start_without_nodes
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, encode_media
from tests.support.polling import wait_until
from tests.support.stored_files import destroy_node
from tests.support.stream_records import sum_metric
from tests.support.title_replicas import count_replica_files, list_replicas
from tests.support.title_transfers import lose_added_rendition

DURATION_S = 20


def map_group_tracks(cluster: LocalCluster) -> dict[int, list[int]]:
    """Returns the track indexes in each group, and checks that they have one seed there."""
    tracks, seeds = defaultdict(list), defaultdict(set)
    for replica in list_replicas(cluster, "film"):
        tracks[replica["group"]].append(replica["track"])
        seeds[replica["group"]].add(replica["seed"])
    assert all(len(group_seeds) == 1 for group_seeds in seeds.values()), seeds
    return {group: sorted(indexes) for group, indexes in tracks.items()}


def get_version(cluster: LocalCluster) -> Any:
    return cluster.request("GET", "/v1/titles/film").json["title"]


def add_dub(cluster: LocalCluster, directory: Path) -> str:
    """Returns the new track's id."""
    dub = encode_media(directory / "film.fr.m4a", f"-vn -ar 44100 {AAC}", DURATION_S)
    return str(cluster.run_json("tracks", "add", "film", dub)["added_tracks"][0]["track_id"])


def test_prepared_copies_get_an_added_track_and_survive_a_loss_of_etcd(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster({"headend.catalog.reclaim_delay_s": 1}, groups=3, group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(duration_s=DURATION_S), "--title", "film", "--as-tracks")
    content = cluster.export_title("film")
    groups = cluster.run_json("titles", "prepare", "film", "--replicas", 2)["groups"]
    assert len(groups) == 2 and map_group_tracks(cluster) == dict.fromkeys(groups, [0, 1])
    assert cluster.run_json("titles", "prepare", "film", "--viewers", 1)["replicas"] == 2
    add_dub(cluster, tmp_path)
    version = get_version(cluster)

    erase_etcd(cluster)
    cluster.up()
    assert get_version(cluster) == version
    assert cluster.list_title_names("--prepared") == ["film"]
    wait_until(lambda: map_group_tracks(cluster) == dict.fromkeys(groups, [0, 1, 2]), "both copies have the dub")

    (spare_group,) = {0, 1, 2} - set(groups)
    cluster.run("groups", "drain", groups[0], "--wait")
    assert map_group_tracks(cluster) == dict.fromkeys([groups[1], spare_group], [0, 1, 2])
    cluster.run("verify", "film")
    assert cluster.export_title("film") == content
    assert "only 2 healthy groups" in cluster.run("titles", "prepare", "film", "--replicas", 3, check=False).stderr
    cluster.run("titles", "release", "film")
    wait_until(lambda: list(map_group_tracks(cluster).values()) == [[0, 1, 2]], "one copy is reclaimed")


def test_restore_does_not_replace_a_prepared_copy_that_it_has_yet_to_find(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(duration_s=DURATION_S), "--title", "film", "--as-tracks")
    groups = cluster.run_json("titles", "prepare", "film", "--replicas", 2)["groups"]
    late_nodes = [node for node in cluster.get_status()["nodes"] if node["group"] == max(groups)]

    def count_planner_rounds() -> float:
        return sum_metric(cluster, "headends", "planner_rounds_total")

    erase_etcd(cluster)
    with start_without_nodes(cluster, late_nodes):
        wait_until(lambda: "catalog_restored" in cluster.read_log("headend-0"), "the first copy is restored")
        last_round = count_planner_rounds() + 4
        wait_until(lambda: count_planner_rounds() >= last_round, "the planner has seen that copy")
    assert map_group_tracks(cluster) == dict.fromkeys(groups, [0, 1])


def test_removed_track_stays_until_its_viewer_ends(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    cluster.run("ingest", make_film(duration_s=DURATION_S), "--title", "film", "--as-tracks")
    track_id = add_dub(cluster, tmp_path)
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    dubs = [replica for replica in list_replicas(cluster, "film") if replica["track"] == 2]
    playback = cluster.play("film", "--audio", "fr")
    playback.wait_for_unit(0)

    def count_stored_dubs() -> int:
        return sum(count_replica_files(cluster, replica) > 0 for replica in dubs)

    cluster.run("tracks", "remove", "film", track_id)
    wait_until(lambda: count_stored_dubs() == 1, "the copy without a viewer has erased the track")
    playback.assert_ends_without_stall()
    assert playback.unit_indexes == list(range(get_version(cluster)["renditions"][0]["unit_count"]))
    wait_until(lambda: count_stored_dubs() == 0, "the other copy has erased it too")
    assert map_group_tracks(cluster) == {0: [0, 1], 1: [0, 1]}


def test_drain_moves_tracks_to_a_group_of_another_layout(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=3, spares=7, gateways=0)
    films = [make_film(duration_s=DURATION_S, bitrate_mbit=bitrate_mbit) for bitrate_mbit in (0.4, 0.8)]
    cluster.run("ingest", *films, "--title", "film", "--as-tracks")
    content, tracks = cluster.export_title("film"), map_group_tracks(cluster)[0]
    cluster.run("groups", "add", "--group-size", 7, "--parity-count", 2)
    cluster.run("groups", "drain", 0, "--wait")
    assert map_group_tracks(cluster) == {1: tracks}
    cluster.run("verify", "film")
    cluster.kill_node(1, 0)
    cluster.kill_node(1, 4)
    assert cluster.export_title("film") == content


def test_repaired_title_plays_without_its_lost_dub(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=4, spares=2, gateways=0)
    film = make_film(duration_s=DURATION_S)
    cluster.run("ingest", film, "--title", "film", "--as-tracks")
    track_id = add_dub(cluster, tmp_path)
    for node in [destroy_node(cluster, 0, slot) for slot in (1, 2)]:
        cluster.run("nodes", "replace", node["name"], "--force")
    wait_until(lambda: cluster.get_status()["groups"][0]["redundancy"] == "damaged", "the rebuilds have ended", 60)
    cluster.run("ingest", film, "--title", "film", "--as-tracks")
    assert cluster.list_title_names("--damaged") == ["film"]
    cluster.play("film", "--from", DURATION_S - 4).assert_ends_without_stall()
    log_length = len(cluster.read_log("headend-0"))  # A copy may have been tried before the loss was reported.
    cluster.play("film", "--from", DURATION_S - 4).assert_ends_without_stall()
    assert "cannot copy" not in cluster.read_log("headend-0")[log_length:]

    cluster.run("tracks", "remove", "film", track_id)
    assert cluster.list_title_names("--damaged") == []
    wait_until(lambda: len(list_replicas(cluster, "film")) == 2, "only the repaired tracks remain")


def test_start_is_valid_while_a_restore_lacks_its_rendition(start_cluster: StartCluster) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=0, gateways=0)
    lose_added_rendition(cluster)
    cluster.run("titles", "release", "film")  # The remaining group's markers now name the lost rendition.
    erase_etcd(cluster)
    cluster.start_processes("etcd-0", "headend-0")
    wait_for_catalog(cluster)
    status, content = cluster.call_api("POST", "/v1/streams", {"title": "film", "rendition": 1, "start_s": 4})
    assert status in (200, 503), content
