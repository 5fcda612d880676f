import json
import re
from pathlib import Path
from typing import Any

import pytest

from tools.checker.report import validate_expectation
from tools.scenario_file import ScenarioError, load_scenario, parse_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[1] / "scenarios"
VALID_DOCUMENT = json.loads((SCENARIO_DIRECTORY / "node_loss.json").read_text())
PAUSE = {"at_s": 50, "action": "pause", "target": "node:0.2", "for_s": 4}


def change_section(name: str, **values: Any) -> dict[str, Any]:
    return {name: VALID_DOCUMENT[name] | values}


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.rglob("*.json")), ids=lambda path: str(path.stem))
def test_committed_scenario_is_valid(path: Path) -> None:
    scenario = load_scenario(path)
    validate_expectation(scenario)
    assert scenario.name == path.stem


def test_repetitions_are_expanded_in_time_order() -> None:
    events = [PAUSE | {"repeat": 3, "every_s": 4.5}, {"at_s": 55, "action": "reconnect", "fraction": 1}]
    scenario = parse_scenario(VALID_DOCUMENT | {"events": events})
    assert [event.at_s for event in scenario.events] == [50, 54.5, 55, 59]
    assert scenario.measure_from_s == 45


def test_spares_are_on_further_hosts() -> None:
    changes = change_section("cluster", groups=3, group_size=5, spares=5, nodes_per_host=2)
    cluster = parse_scenario(VALID_DOCUMENT | changes | {"events": [PAUSE | {"target": "host:10"}]}).cluster
    assert (cluster.holder_host_count, cluster.node_host_count) == (8, 11)


def test_ladder_needs_no_order_and_max_streams_no_accounts() -> None:
    changes = change_section("library", ladder=[0.25, 0.5]) | change_section("viewers", max_streams=1)
    assert parse_scenario(VALID_DOCUMENT | changes).ladder == (0.5, 0.25)


def test_omitted_keys_have_their_defaults() -> None:
    scenario = parse_scenario(VALID_DOCUMENT | change_section("cluster", parity_count=2, gateways=1))
    assert (scenario.cluster.reserved_faults, scenario.cluster.gateway_link_mbit) == (2, scenario.cluster.link_mbit)
    assert (scenario.player_fractions, scenario.ladder, scenario.replica_count) == ({"library": 1}, (), 1)


@pytest.mark.parametrize(
    "changes, message",
    [
        ({"sead": 1}, "scenario.sead: unknown key"),
        ({"seed": 1.5}, "scenario.seed: expected an integer"),
        ({"duration_s": True}, "scenario.duration_s: expected a number"),
        ({"measure_from_s": 121}, "scenario.measure_from_s: expected a number from 0 to 120"),
        ({"cluster": {"groups": 1}}, "scenario.cluster.group_size: missing key"),
        ({"library": VALID_DOCUMENT["library"] | {"duration_s": [9, 3]}}, "scenario.library.duration_s: expected [low"),
        ({"events": [PAUSE | {"disk": "empty"}]}, "scenario.events[0].disk: unknown key"),
        ({"events": [PAUSE | {"action": "freeze"}]}, "scenario.events[0].action: expected one of"),
        ({"events": [PAUSE | {"target": "node:0.8"}]}, "an index below 8"),
        ({"events": [PAUSE | {"target": "spare:0"}]}, "an index below 0"),
        ({"events": [PAUSE | {"repeat": 2}]}, "scenario.events[0].every_s: missing key"),
        ({"events": [PAUSE | {"target": "gateway:0"}]}, "an index below 0"),
        ({"events": [PAUSE | {"target": "host:48"}]}, "an index below 48"),
        ({"events": [PAUSE | {"target": "node:6.*"}]}, "an index below 6"),
        ({"events": [{"at_s": 1, "action": "fail_files", "target": "gateway:all"}]}, "a server that stores units"),
        (change_section("cluster", parity_count=3), "scenario.cluster.parity_count: expected a number from 1 to 2"),
        (change_section("cluster", reserved_faults=2), "cluster.reserved_faults: expected a number from 1 to 1"),
        (change_section("cluster", parity_count=2, group_size=6), "cluster.group_size: expected a number from 7"),
        (change_section("library", replicas=7), "scenario.library.replicas: expected a number from 1 to 6"),
        (change_section("library", ladder=[0.5, 1]), "scenario.library.ladder: expected a list"),
        (change_section("viewers", players={"hls": 1}), "scenario.viewers.players.hls: unknown key"),
        (change_section("viewers", players={"library": 0.5}), "scenario.viewers.players: expected fractions whose sum"),
        (change_section("library", ladder=[0.5, 0.5]), "scenario.library.ladder: expected a list"),
        (change_section("viewers", accounts=5, max_streams=2), "scenario.viewers.accounts: expected enough for 12000"),
        ({"expect": {"min": {"slack": 1}}}, "'slack' is not a report key"),
    ],
)
def test_error_names_the_key(changes: dict[str, Any], message: str) -> None:
    with pytest.raises(ScenarioError, match=re.escape(message)):
        validate_expectation(parse_scenario(VALID_DOCUMENT | changes))
