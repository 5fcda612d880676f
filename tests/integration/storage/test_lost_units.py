"""What operators and players learn of units that no disk can supply."""

from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.stored_files import corrupt_middle_stripe, destroy_node, flip_byte, wait_for_full_redundancy

SEGMENT_COUNT = 8


def wait_for_damage(cluster: LocalCluster) -> None:
    wait_until(lambda: cluster.get_status()["groups"][0]["redundancy"] == "damaged", "the group is damaged")


def fetch_segment_statuses(player: HlsClient) -> list[int]:
    responses = [player.send_request(f"0/0/{index}.m4s") for index in range(SEGMENT_COUNT)]
    for response in responses:
        assert response.status == 200 or response.json["error"]["code"] == "data_loss", response.body
    return [response.status for response in responses]


def test_lost_units_are_named_and_fail_only_their_segments(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=4, spares=0)
    cluster.run("ingest", make_film(18), "--title", "film")
    flips = corrupt_middle_stripe(cluster)
    cluster.run("ingest", make_film(), "--title", "intact")
    viewer = cluster.play("film")

    player = HlsClient(cluster, issue_url(cluster, "film"))
    assert fetch_segment_statuses(player) == [200, 200, 200, 500, 500, 500, 200, 200]
    wait_for_damage(cluster)
    assert cluster.get_status()["damaged_titles"] == ["film"]
    assert 'Damaged titles (1): "film"' in cluster.run("status").stdout
    metric = b'stripecast_cluster_groups{redundancy="damaged"} 1\n'
    wait_until(lambda: metric in cluster.request("GET", "/metrics").body, "the gauge counts the group")
    cluster.up()

    assert viewer.wait_for_exit(60) == 1
    assert viewer.unit_indexes == [0, 1, 2]
    assert "cannot play unit 3 at 6.0 s: it is lost" in str(viewer.events[-1])

    for path, offset in flips:
        flip_byte(path, offset)
    wait_until(lambda: set(fetch_segment_statuses(player)) == {200}, "the same playback gets every segment")
    wait_for_full_redundancy(cluster)


def test_two_lost_disks_fail_a_gateway_playback(start_cluster: StartCluster, make_film: MakeFilm) -> None:
    cluster = start_cluster(group_size=4, spares=2)
    cluster.run("ingest", make_film(18), "--title", "film")
    player = HlsClient(cluster, issue_url(cluster, "film"))
    for node in [destroy_node(cluster, 0, slot) for slot in (1, 2)]:
        cluster.run("nodes", "replace", node["name"], "--force")
    wait_for_damage(cluster)
    assert {200, 500} == set(fetch_segment_statuses(player))
