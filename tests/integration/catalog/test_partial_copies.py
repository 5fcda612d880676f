"""Viewers of a copy that is still being filled, on real processes."""

from typing import Any

import pytest

from tests.support.backend import Backend
from tests.support.fixture_types import StartCluster
from tests.support.local_cluster import LocalCluster
from tests.support.media_files import encode_constant_rate_film
from tests.support.players import LibraryPlayer
from tests.support.polling import wait_until
from tests.support.stored_files import read_node_metric, wait_for_full_redundancy
from tests.support.title_replicas import list_replicas

GROUP_SIZE = 4
FILM_DURATION_S = 800
UNIT_DURATION_S = 2
FIRST_LATE_UNIT = 370
LATE_UNIT_COUNT = 10


def admit_onto_partial_copy(cluster: LocalCluster, source_group: int) -> str:
    """Admits a crowd at the film's start, without a refusal, until a stream is in another group. Returns its id."""
    backend = Backend(cluster)
    for _ in range(20):
        response = backend.admit(title="film", has_prefix_xor=True)
        assert response.status == 200, response.json
        if response.json["group"]["group"] != source_group:
            return str(response.json["stream_id"])
    pytest.fail(f"group {source_group} has admitted the whole crowd")


def count_read_through_bytes(nodes: list[Any]) -> float:
    return sum(read_node_metric(node, "read_through_bytes_total") for node in nodes)


@pytest.mark.parametrize(
    "dead_node_groups",
    [("source", "target"), *(pytest.param((role,), marks=pytest.mark.slow) for role in ("source", "target"))],
    ids="+".join,
)
def test_viewer_seeks_past_the_filled_part(start_cluster: StartCluster, dead_node_groups: tuple[str, ...]) -> None:
    """The links need at least 17 s for the copy, which fills from the film's start."""
    cluster = start_cluster(groups=2, group_size=GROUP_SIZE, spares=0, headends=2, gateways=0, link_mbit=4)
    film = encode_constant_rate_film(cluster, "film.mp4", FILM_DURATION_S, 0.25, UNIT_DURATION_S)
    cluster.run("ingest", film, "--title", "film")
    source_group = int(list_replicas(cluster, "film")[0]["group"])
    groups = {"source": source_group, "target": 1 - source_group}
    target_nodes = [cluster.get_node(groups["target"], slot) for slot in range(GROUP_SIZE)]
    stream_id = admit_onto_partial_copy(cluster, source_group)

    player = LibraryPlayer(cluster)
    player.send_commands(f"resume {stream_id}")
    player.wait_for_event("unit")
    initial_byte_count = count_read_through_bytes(target_nodes)

    def count_late_units() -> int:
        return sum(event["index"] >= FIRST_LATE_UNIT for event in player.list_events("unit"))

    player.send_commands(f"seek {FIRST_LATE_UNIT * UNIT_DURATION_S}")
    wait_until(count_late_units, "the first frame after the seek")
    assert count_read_through_bytes(target_nodes) > initial_byte_count
    assert len(list_replicas(cluster, "film")) == 1, "a partial copy is not listed as a replica"
    for role in dead_node_groups:
        cluster.kill_node(groups[role], 1)
    wait_until(lambda: count_late_units() > LATE_UNIT_COUNT, "the viewer plays on", 60)
    assert player.list_events("stall") + player.list_events("error") == []
    player.send_commands("close")

    wait_until(lambda: len(list_replicas(cluster, "film")) == 2, "the copy is complete", 120)
    cluster.up()
    wait_for_full_redundancy(cluster)
    cluster.run("verify")
