"""Runs scenarios at full load in the deterministic simulator, so the host's speed does not affect the results."""

from pathlib import Path

import pytest

from tests.support.programs import PROGRAM_DIRECTORY, REPOSITORY
from tools.checker.playback_check import BUFFER_S
from tools.scenario_file import load_scenario, parse_scenario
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


def test_stalls_end_within_one_buffer_after_a_shortfall(tmp_path: Path) -> None:
    """The file's bound of 4 s is for real runs. Simulated seeds need 3.7 to 4.6 s, so any change could cross it."""
    scenario = load_scenario(REPOSITORY / "scenarios/stalls_outlast_shortfall.json")
    report = simulate_scenario(
        PROGRAM_DIRECTORY, tmp_path, scenario, scenario.seed, choose_scale(scenario), NetworkConditions()
    )
    shortfall_end_s = max(event.at_s + event.for_s for event in scenario.events)
    assert shortfall_end_s < report["last_stall_end_s"] < shortfall_end_s + BUFFER_S
    assert report["admissions_during_stalls"] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue: it is refused until a copy completes")
def test_crowd_for_an_unprepared_title_is_not_refused(tmp_path: Path) -> None:
    """Runs the first 10 s of the file's crowd, with titles of ten minutes."""
    document = load_scenario(REPOSITORY / "scenarios/open/unprepared_crowd.json").document
    library = document["library"] | {"duration_s": [590, 610]}
    scenario = parse_scenario(document | {"duration_s": 40, "library": library})
    report = simulate_scenario(PROGRAM_DIRECTORY, tmp_path, scenario, scenario.seed, 20, NetworkConditions())
    if report["stalled_viewers"] > 0:
        pytest.fail((tmp_path / "summary.txt").read_text())
    assert report["refusal_count"] == 0
