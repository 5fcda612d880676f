"""Streams that move to another replica. scenarios/ci/small_shortfall_with_replicas.json covers a shortfall."""

from pathlib import Path
from typing import Any

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import LinkPlayback, start_playback
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.title_replicas import list_replicas

GROUP_SIZE = 4


def start_film_cluster(start_cluster: StartCluster, film: Path, group_count: int) -> tuple[LocalCluster, int]:
    """Returns the cluster, and the one group that has the film."""
    cluster = start_cluster(groups=group_count, group_size=GROUP_SIZE, spares=0, headends=1, gateways=2)
    cluster.run("ingest", film, "--title", "film")
    return cluster, int(list_replicas(cluster, "film")[0]["group"])


def look_up_stream(cluster: LocalCluster, stream_id: str) -> Any:
    return cluster.request("GET", f"/v1/streams/{stream_id}").json


def has_left_group(cluster: LocalCluster, stream_ids: list[str], group: int) -> bool:
    return all(look_up_stream(cluster, stream_id).get("group", group) != group for stream_id in stream_ids)


def test_drain_moves_playing_and_paused_streams(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    film = make_film(duration_s=30)
    cluster, group = start_film_cluster(start_cluster, film, group_count=2)
    viewer = cluster.play("film", output=tmp_path / "played")
    viewer.wait_for_unit(0)
    paused: LinkPlayback = start_playback(cluster, "film")
    segment = paused.fetch_variant_segment(paused.list_variants()[0], 3)
    paused.report_position(12.5, "paused")

    cluster.run("groups", "drain", group, "--wait")  # Without a move, the pause would delay it by 30 minutes.
    assert has_left_group(cluster, [viewer.stream_id, paused.stream_id], group)
    stream = look_up_stream(cluster, paused.stream_id)
    assert (stream["state"], round(stream["position_s"])) == ("paused", 12)
    for gateway_url in cluster.gateway_urls:  # The second has only the ticket of the drained group.
        paused.address = gateway_url.partition("://")[2]
        assert paused.fetch_variant_segment(paused.list_variants()[0], 3) == segment
    viewer.assert_ends_without_stall()
    assert (tmp_path / "played").read_bytes() == cluster.export_title("film")


def test_streams_leave_a_lost_group(start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    cluster, group = start_film_cluster(start_cluster, make_film(duration_s=30), group_count=3)
    viewer = cluster.play("film", output=tmp_path / "played")
    viewer.wait_for_unit(0)
    reporting, silent, revoked, fenced = (start_playback(cluster, "film") for _ in range(4))
    variant_uri = silent.list_variants()[0]
    assert cluster.request("DELETE", f"/v1/streams/{revoked.stream_id}").status == 200
    assert cluster.request("POST", f"/v1/streams/{fenced.stream_id}/resume").status == 200
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    reporting.report_position(20.5, "playing")
    for slot in range(GROUP_SIZE):
        cluster.kill_node(group, slot)

    wait_until(lambda: has_left_group(cluster, [viewer.stream_id, reporting.stream_id], group), "the streams move", 25)
    assert round(look_up_stream(cluster, reporting.stream_id)["position_s"]) == 20
    for gateway_url in reversed(cluster.gateway_urls):  # The second has never seen these playbacks.
        for playback, expected_status in ((silent, 200), (reporting, 200), (revoked, 403), (fenced, 403)):
            playback.address = gateway_url.partition("://")[2]
            assert playback.fetch_variant_segment(variant_uri, 9)[0] == expected_status
    resumed = start_playback(cluster, "film", stream_id=fenced.stream_id, allow_stale_position=True)
    assert resumed.fetch_variant_segment(variant_uri, 0)[0] == 200
    assert viewer.wait_for_exit() == 0
    assert (tmp_path / "played").read_bytes() == cluster.export_title("film")
