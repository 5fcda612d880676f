"""Hot replicas, mirror layers, drain and rebalance, on real processes."""

from typing import Any

from tests.support.backend import Backend
from tests.support.cluster_state import wait_for_event
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.stored_files import destroy_node
from tests.support.title_replicas import count_replica_files, list_replicas


def request_streams(backend: Backend, name: str, stream_count: int, stream_ids: list[str]) -> bool:
    """Requests the streams that `stream_ids` lacks, each at another position. Returns whether all are admitted."""
    for start_s in range(stream_count - len(stream_ids)):
        if (response := backend.admit(title=name, start_s=(len(stream_ids) + start_s) * 1.3 % 14)).status == 200:
            stream_ids.append(response.json["stream_id"])
    return len(stream_ids) == stream_count


def admit_streams(backend: Backend, name: str, stream_count: int) -> list[str]:
    """Repeats refused requests, and returns the stream ids."""
    stream_ids: list[str] = []
    wait_until(lambda: request_streams(backend, name, stream_count, stream_ids), f"{stream_count} streams are admitted")
    return stream_ids


def count_replicas_by_group(cluster: LocalCluster) -> list[int]:
    return [group["replica_count"] for group in cluster.run_json("catalog", "summary")["groups"]]


def test_premiere_is_copied_to_idle_groups_and_reclaimed(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    settings = {"headend.catalog.reclaim_delay_s": 2}
    cluster = start_cluster(settings, groups=3, group_size=4, spares=0, headends=2, gateways=0, link_mbit=40)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    stream_ids = admit_streams(backend, "film", 130)  # Three links of 40 Mbit/s cannot carry them.
    replicas = list_replicas(cluster, "film")
    assert len(replicas) > 1

    for stream_id in stream_ids:
        backend.call("DELETE", stream_id)
    wait_until(lambda: sum(count_replicas_by_group(cluster)) == 1, "the copies are reclaimed")
    wait_until(lambda: sum(count_replica_files(cluster, entry) > 0 for entry in replicas) == 1, "the files are removed")
    assert cluster.export_title("film") == make_film().read_bytes()


def test_title_is_prepared_in_degraded_groups_and_released(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    settings = {"headend.catalog.reclaim_delay_s": 1}
    cluster = start_cluster(settings, groups=2, group_size=4, spares=0, headends=2, gateways=0, link_mbit=40)
    film = make_film(duration_s=60)
    cluster.run("ingest", film, make_film(duration_s=60, bitrate_mbit=0.4), "--title", "film")
    content, source_group = cluster.export_title("film"), list_replicas(cluster, "film")[0]["group"]
    for group in range(2):
        cluster.kill_node(group, 1 + group)
    wait_until(
        lambda: {group["redundancy"] for group in cluster.get_status()["groups"]} == {"degraded"}, "both degrade"
    )

    assert cluster.request("PUT", "/v1/titles/film/preparation", {"viewers": 0}).status == 400
    assert cluster.request("PUT", "/v1/titles/unknown/preparation", {"viewers": 1}).status == 404
    assert cluster.run_json("titles", "prepare", "film", "--viewers", 5)["groups"] == [source_group]
    assert cluster.run_json("titles", "prepare", "film", "--viewers", 120)["groups"] == [0, 1]
    assert "do not fit" in cluster.run("titles", "prepare", "film", "--viewers", 1000, check=False).stderr
    track_count = len(cluster.run_json("tracks", "list", "film"))
    levels = sorted((replica["track"], replica["mirror_level"]) for replica in list_replicas(cluster, "film"))
    # The other tracks cost less than the high video even without layers.
    assert levels == [(track, 2 if track == 0 else 0) for track in range(track_count) for _ in range(2)]
    assert cluster.list_title_names("--prepared") == ["film"]
    backend = Backend(cluster)
    for stream_id in admit_streams(backend, "film", 120):  # Three links of 40 Mbit/s cannot carry them.
        backend.call("DELETE", stream_id)

    cluster.up()
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0, "the restarted nodes have their shares")
    assert count_replicas_by_group(cluster) == [track_count] * 2
    cluster.run("titles", "release", "film")
    assert cluster.list_title_names("--prepared") == []
    wait_until(lambda: sum(count_replicas_by_group(cluster)) == track_count, "the copies are reclaimed")
    assert cluster.export_title("film") == content


def test_mirror_layers_follow_demand_and_stay_while_pinned(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    # Each film has two stripes, so the budget holds one layer of one title.
    settings = {"headend.catalog.reclaim_delay_s": 1, "headend.catalog.max_storage_overhead": 1.27}
    cluster = start_cluster(settings, spares=0, gateways=0, link_mbit=40)
    film = make_film(duration_s=28)
    for name in ("first", "second"):
        cluster.run("ingest", film, "--title", name)

    def get_replica(name: str) -> Any:
        return list_replicas(cluster, name)[0]

    backend = Backend(cluster)
    unmirrored_file_count = count_replica_files(cluster, get_replica("first"))
    stream_ids = admit_streams(backend, "first", 115)
    wait_until(lambda: get_replica("first")["mirror_level"] == 1, "the first title is mirrored")
    playback = cluster.play("first", output=cluster.directory / "output")
    playback.wait_for_unit(0)
    for stream_id in stream_ids:
        backend.call("DELETE", stream_id)
    admit_streams(backend, "second", 115)
    wait_until(lambda: get_replica("first")["mirror_level"] == 0, "the layer is reclaimed")
    cluster.kill_node(0, 2)
    playback.wait_for_unit(12)
    assert count_replica_files(cluster, get_replica("first")) > unmirrored_file_count
    cluster.up()
    playback.assert_ends_without_stall()
    assert (cluster.directory / "output").read_bytes() == film.read_bytes()
    wait_until(lambda: count_replica_files(cluster, get_replica("first")) == unmirrored_file_count, "it is removed")


def test_rebalance_and_drain_stall_no_viewer(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=4, spares=0, headends=2, gateways=0)
    names = [f"film-{index}" for index in range(6)]
    for name in names:
        cluster.run("ingest", make_film(), "--title", name)
    cluster.up(groups=2)
    playbacks = [cluster.play(name) for name in names]
    for playback in playbacks:
        playback.wait_for_unit(0)
    cluster.run("groups", "rebalance", "--wait")
    assert count_replicas_by_group(cluster)[1] == 3

    cluster.kill_node(0, 1)
    cluster.run("groups", "drain", 0, "--wait")
    for playback in playbacks:
        playback.assert_ends_without_stall()
    assert count_replicas_by_group(cluster) == [0, 6]
    cluster.run("groups", "remove", 0)
    cluster.kill_node(1, 0)
    assert all(cluster.export_title(name) == make_film().read_bytes() for name in names)


def test_draining_group_is_not_removed_while_it_holds_a_replica(
    start_cluster: StartCluster, make_film: MakeFilm
) -> None:
    cluster = start_cluster(group_size=4, spares=0, headends=2, gateways=0)
    cluster.run("ingest", make_film(), "--title", "film")
    cluster.up(groups=2)
    cluster.kill_node(0, 1)
    # The replica stays until a group with all of its nodes has a copy, so the drain cannot finish before the request.
    destination_node = cluster.kill_node(1, 0)
    wait_for_event(cluster, "node_suspected", count=2)
    cluster.run("groups", "drain", 0)
    assert "still holds" in cluster.run("groups", "remove", 0, check=False).stderr
    cluster.start_processes(destination_node["name"])
    cluster.run("groups", "drain", 0, "--wait")
    cluster.run("groups", "remove", 0)
    assert cluster.export_title("film") == make_film().read_bytes()


def test_two_lost_disks_are_repaired_from_another_replica(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(groups=2, group_size=4, spares=2, gateways=0, link_mbit=40)
    cluster.run("ingest", make_film(), "--title", "film")
    backend = Backend(cluster)
    stream_ids: list[str] = []

    def is_copied_under_demand() -> bool:
        # Not all need to fit: with some seeds, one link carries six of this film's eight units after a failure.
        request_streams(backend, "film", 100, stream_ids)
        return len(list_replicas(cluster, "film")) == 2

    wait_until(is_copied_under_demand, "the title is copied")
    for node in [destroy_node(cluster, 0, slot) for slot in (0, 1)]:
        cluster.run("nodes", "replace", node["name"], "--force")
    assert cluster.run_json("titles", "--damaged") == []

    wait_until(lambda: cluster.get_status()["groups"][0]["redundancy"] == "full", "group 0 is rebuilt")
    for group, slot in ((0, 2), (1, 0), (1, 1)):
        cluster.kill_node(group, slot)
    wait_until(lambda: cluster.request("GET", "/v1/titles/film").json["replicas"][1]["is_damaged"], "group 1 is down")
    assert cluster.export_title("film") == make_film().read_bytes()
