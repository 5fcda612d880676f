"""Runs scenarios at full load in the deterministic simulator, so the host's speed does not affect the results."""

from pathlib import Path

import pytest

from tests.cluster.programs import PROGRAM_DIRECTORY, REPOSITORY
from tools.scenario_file import load_scenario
from tools.simulate_scenario import NetworkConditions, choose_scale, simulate_scenario

RUNS = {
    "link_shortfall": NetworkConditions(silent_drops=True),
    "cpu_shortfall": NetworkConditions(),
    "shortfall_with_arrivals": NetworkConditions(),
    "faults/seek_loops": NetworkConditions(),
    "faults/congested_viewers": NetworkConditions(),
    "faults/dead_and_throttled_node": NetworkConditions(silent_drops=True),
    "faults/overload_group_size_4": NetworkConditions(max_round_trip_ms=150, loss_percent=0.5),
}


@pytest.mark.parametrize("name", RUNS)
def test_simulated_scenario_meets_its_bounds(name: str, tmp_path: Path) -> None:
    scenario = load_scenario(REPOSITORY / f"scenarios/{name}.json")
    report = simulate_scenario(PROGRAM_DIRECTORY, tmp_path, scenario, scenario.seed, choose_scale(scenario), RUNS[name])
    assert report["failures"] == [], (tmp_path / "summary.txt").read_text()
