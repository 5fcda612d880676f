from itertools import pairwise

from tools.scenario.command_line import REPOSITORY
from tools.scenario.soak import RECOVERY_S, generate_soak
from tools.scenario_file import load_scenario, parse_scenario


def test_soak_is_reproducible_and_never_overlaps_faults_in_a_group() -> None:
    base = load_scenario(REPOSITORY / "scenarios/evening_peak.json")
    assert generate_soak(base, 1, 1800) == generate_soak(base, 1, 1800)
    for seed in range(10):
        scenario = parse_scenario(generate_soak(base, seed, 1800))
        for group in range(base.cluster.groups):
            faults = [event for event in scenario.events if event.target.startswith(f"node:{group}.")]
            assert len(faults) > 20
            for fault, next_fault in pairwise(faults):
                assert next_fault.at_s - (fault.at_s + fault.for_s) > RECOVERY_S - 0.1
