"""Each standard player completes a viewer's actions through faults. tools.players also times them."""

from pathlib import Path

import pytest

from tests.support.fixture_types import StartCluster
from tools.players.players import DEFAULT_PLAYER_KINDS
from tools.players.testbed import fill_group_and_inject_faults, ingest_renditions, issue_base_url
from tools.players.viewing import Step, open_viewing

TOP_BITRATE_MBIT = 1.5
STEPS = [
    Step("drag", 1, seek_s=69, is_drag=True),
    Step("2x speed", 10, seek_s=140, speed=2),
    Step("skip back", 3, seek_s=110),
    Step("slow downlink", 2, has_slow_downlink=True),
]


@pytest.mark.parametrize("name", DEFAULT_PLAYER_KINDS)
def test_plays_on_a_full_group_without_a_node_and_headends(
    start_cluster: StartCluster, tmp_path: Path, name: str
) -> None:
    cluster = start_cluster(group_size=4, spares=0, link_mbit=20)
    ingest_renditions(cluster, tmp_path, 180, TOP_BITRATE_MBIT)
    with open_viewing(name, issue_base_url(cluster), 20, TOP_BITRATE_MBIT) as viewing:
        viewing.run_step(Step("start", 1))
        fill_group_and_inject_faults(cluster, max_start_s=100)
        heights = [height for step in STEPS for height in viewing.run_step(step).heights]
        assert viewing.player.get_position() > (114 if viewing.can_seek else 17)
    assert heights
