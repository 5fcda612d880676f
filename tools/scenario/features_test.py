from dataclasses import replace
from pathlib import Path

import pytest

from tools.scenario.features import reject_missing_features
from tools.scenario_file import ScenarioError, load_scenario

SCENARIO = load_scenario(Path(__file__).parents[2] / "scenarios/ci/small_node_loss.json")


def test_host_with_more_nodes_than_there_are_groups_is_refused() -> None:
    reject_missing_features(replace(SCENARIO, cluster=replace(SCENARIO.cluster, groups=2, nodes_per_host=2)))
    with pytest.raises(ScenarioError, match="nodes_per_host=3 .* at most cluster.groups=2"):
        reject_missing_features(replace(SCENARIO, cluster=replace(SCENARIO.cluster, groups=2, nodes_per_host=3)))
