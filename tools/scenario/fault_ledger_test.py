"""Feeds the ledger faults and statuses."""

from dataclasses import replace
from pathlib import Path

import pytest

from tools.scenario.fault_ledger import FaultLedger
from tools.scenario.run_record import LibraryRecord, build_observations
from tools.scenario.timeline import FaultEnd, FaultStart, GatewayAnswer, RunEnd, ServerStart, StatusAnswer
from tools.scenario_file import load_scenario

BASE_SHAPE = load_scenario(Path(__file__).parents[2] / "scenarios/ci/small_node_loss.json").cluster


class LedgerFixture:
    def __init__(self, parity_count: int = 1) -> None:
        self.shape = replace(BASE_SHAPE, groups=1, group_size=8, parity_count=parity_count, gateways=2)
        self.ledger = FaultLedger(self.shape)
        self.ledger.add_entry(StatusAnswer(0, [(0, slot, f"node-{slot}") for slot in range(8)], []))
        self.observations = self.ledger.observations

    def begin_fault(self, now: float, server: str, action: str = "pause") -> None:
        self.ledger.add_entry(FaultStart(now, server, "", True, action == "kill", action == "corrupt"))

    def end_fault(self, now: float, server: str) -> None:
        self.ledger.add_entry(FaultEnd(now, server, ""))

    def poll_status(self, seconds: range, inactive_slots: set[int]) -> None:
        for second in seconds:
            self.ledger.add_entry(StatusAnswer(second, [], [f"node-{slot}" for slot in inactive_slots]))


@pytest.mark.parametrize("active_s, expected_end_s", [(18, 20), (27, 26)])
def test_double_fault_ends_when_a_node_has_caught_up(active_s: int, expected_end_s: int) -> None:
    fixture = LedgerFixture()
    fixture.begin_fault(5, "node-0")
    fixture.begin_fault(10, "node-1")
    fixture.poll_status(range(10, 18), inactive_slots={0, 1})
    fixture.end_fault(20, "node-1")
    fixture.poll_status(range(18, active_s), inactive_slots={0, 1})
    fixture.poll_status(range(active_s, 40), inactive_slots={0})
    assert fixture.observations.double_faults == [(0, 10, expected_end_s)]
    assert fixture.observations.max_catch_up_s == expected_end_s - 20


@pytest.mark.parametrize("parity_count", [1, 2])
def test_stalls_and_positions_are_excused_only_beyond_parity_count(parity_count: int) -> None:
    fixture = LedgerFixture(parity_count)
    for slot in range(5):
        fixture.begin_fault(slot + 1, f"node-{slot}")
    fixture.ledger.add_entry(RunEnd(9, full_groups=[0]))
    assert fixture.observations.double_faults == [(0, parity_count + 1, 9)]
    assert fixture.observations.quorum_losses == [(0, parity_count + 2, 9)]
    assert fixture.observations.degraded_groups_at_end == 1


@pytest.mark.parametrize(
    "parity_count, further_faults, is_excused",
    [
        (1, ["pause"], False),
        (1, ["kill"], True),
        (1, ["corrupt"], True),
        (2, ["corrupt"], False),
        (2, ["kill", "pause"], False),
        (2, ["kill", "corrupt"], True),
    ],
)
def test_only_permanent_faults_beyond_parity_count_excuse_a_title_that_stays_unreadable(
    parity_count: int, further_faults: list[str], is_excused: bool
) -> None:
    fixture = LedgerFixture(parity_count)
    fixture.begin_fault(5, "node-0", "corrupt")
    for slot, action in enumerate(further_faults, 1):
        fixture.begin_fault(10, f"node-{slot}", action)
    library = LibraryRecord(byte_count=1, unreadable_title_groups=[[0]])
    observations = build_observations(fixture.shape, False, fixture.ledger.entries, [], library)
    assert (observations.lost_titles, observations.unreadable_titles) == (0 if is_excused else 1, 1)


def test_node_that_restarts_is_no_permanent_fault() -> None:
    fixture = LedgerFixture()
    fixture.begin_fault(5, "node-0", "corrupt")
    fixture.begin_fault(10, "node-1", "kill")
    fixture.ledger.add_entry(ServerStart(12, "node-1"))
    assert fixture.ledger.list_groups_beyond_parity() == set()


def test_gateway_outage_lasts_from_the_last_gateways_fault_until_one_answers() -> None:
    fixture = LedgerFixture()
    fixture.begin_fault(5, "gateway-0", "kill")
    fixture.begin_fault(7, "gateway-1", "kill")
    fixture.ledger.add_entry(GatewayAnswer(8))
    fixture.ledger.add_entry(ServerStart(9, "gateway-1"))
    fixture.ledger.add_entry(GatewayAnswer(10))
    fixture.ledger.add_entry(GatewayAnswer(11))
    assert fixture.observations.gateway_outages == [(7, 10)]
    assert fixture.observations.report_outages == [(7, 10)]


@pytest.mark.parametrize(
    "peers, blocks_starts, blocks_reports",
    [("all", 1, 1), ("nodes", 1, 1), ("viewers", 1, 1), ("headends", 1, 0), ("gateways", 0, 0)],
)
def test_gateways_partition_excuses_only_what_it_blocks(peers: str, blocks_starts: int, blocks_reports: int) -> None:
    fixture = LedgerFixture()
    fixture.begin_fault(5, "gateway-0", "kill")
    fixture.ledger.add_entry(FaultStart(7, "gateway-1", "", blocks_requests=True, peers=peers))
    fixture.end_fault(9, "gateway-1")
    fixture.ledger.add_entry(GatewayAnswer(10))
    assert fixture.observations.gateway_outages == [(7, 10)] * blocks_starts
    assert fixture.observations.report_outages == [(7, 10)] * blocks_reports
