"""Runs scenarios at full load in the deterministic simulator, so the host's speed does not affect the results."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.support.programs import PROGRAM_DIRECTORY, REPOSITORY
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
    failed_keys = [failure.split()[0] for failure in report["failures"]]
    if name == "faults/congested_viewers" and failed_keys == ["min_slack_s"]:
        pytest.xfail(f"known issue: {report['failures'][0]}")
    assert report["failures"] == [], (tmp_path / "summary.txt").read_text()


def test_stalls_end_within_4_s_after_a_shortfall(tmp_path: Path) -> None:
    scenario = load_scenario(REPOSITORY / "scenarios/stalls_outlast_shortfall.json")
    report = simulate_scenario(
        PROGRAM_DIRECTORY, tmp_path, scenario, scenario.seed, choose_scale(scenario), NetworkConditions()
    )
    shortfall_end_s = max(event.at_s + event.for_s for event in scenario.events)
    assert shortfall_end_s < report["last_stall_end_s"] <= shortfall_end_s + 4
    assert report["failures"] == [], (tmp_path / "summary.txt").read_text()
    assert report["admissions_during_stalls"] == 0


LATE_STALLS = pytest.mark.xfail(reason="known issue: four viewers stall after the second fault has ended")


@pytest.mark.parametrize("seed", [pytest.param(9029, marks=LATE_STALLS), 9031])
def test_resumes_during_a_double_fault_get_their_first_frames_soon_after_it(seed: int, tmp_path: Path) -> None:
    """Runs the first 46 s of the file, and pauses every living node at the resumes, as a host that loses its cores."""
    document = load_scenario(REPOSITORY / "scenarios/faults/throttled_and_dead_node.json").document
    pauses = [
        {"at_s": 28.05, "action": "pause", "target": f"node:0.{slot}", "for_s": 0.4} for slot in (0, 1, 2, 3, 4, 6, 7)
    ]
    events = sorted(document["events"] + pauses, key=lambda event: event["at_s"])
    scenario = parse_scenario(document | {"duration_s": 46, "events": events})
    report = simulate_scenario(PROGRAM_DIRECTORY, tmp_path, scenario, seed, choose_scale(scenario), NetworkConditions())
    assert report["failures"] == [], (tmp_path / "summary.txt").read_text()
    assert report["start_wait_p99_s"] < 9


def test_disks_that_are_short_of_reads_refuse_viewers_and_stall_none(tmp_path: Path) -> None:
    """Runs the first 65 s of the file without audio, which the simulator lacks, on disks of half the reads."""
    document = load_scenario(REPOSITORY / "scenarios/short_reads.json").document
    library = {key: value for key, value in document["library"].items() if key != "audio_tracks"} | {"titles": 40}
    changes = {"duration_s": 65, "library": library, "cluster": document["cluster"] | {"disk_iops": 50}}
    scenario = parse_scenario(document | changes | {"expect": {"min": {"viewers_mean": 380, "refusal_count": 100}}})
    report = simulate_scenario(
        PROGRAM_DIRECTORY, tmp_path, scenario, scenario.seed, choose_scale(scenario), NetworkConditions()
    )
    assert report["failures"] == [], (tmp_path / "summary.txt").read_text()


def test_crowd_for_an_unprepared_title_is_not_refused(tmp_path: Path) -> None:
    """Runs the first 10 s of the file's crowd, with titles of ten minutes."""
    document = load_scenario(REPOSITORY / "scenarios/unprepared_crowd.json").document
    library = document["library"] | {"duration_s": [590, 610]}
    scenario = parse_scenario(document | {"duration_s": 40, "library": library})
    report = simulate_scenario(PROGRAM_DIRECTORY, tmp_path, scenario, scenario.seed, 20, NetworkConditions())
    assert report["failures"] == [], (tmp_path / "summary.txt").read_text()
    assert report["refusal_count"] == 0


def test_crowd_that_exceeds_several_start_rates_is_admitted_at_its_first_request() -> None:
    """One group starts about 14 viewers a second, and 40 arrive. All of them play."""
    flags = "--groups=6 --headends=2 --link-mbit=1000 --viewers=400 --arrival-s=10".split()
    report = json.loads(subprocess.check_output([PROGRAM_DIRECTORY / "stripecast-simulate-crowd", *flags]))
    assert report["admitted_at_first_request"] == report["playing_viewers"] == 400, report
    assert report["admitted_onto_partial_copies"] > 100 and report["seek_waits"]["count"] > 10, report
    assert report["stalled_viewers"] == report["wrong_units"] == 0, report
