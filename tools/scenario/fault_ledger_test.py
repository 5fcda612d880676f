"""Feeds the ledger faults and statuses."""

from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import pytest

from tools.checker.observations import Observations
from tools.scenario.fault_ledger import Fault, FaultLedger


class LedgerFixture:
    def __init__(self) -> None:
        self.nodes = [Mock(process=True) for _ in range(8)]
        self.cluster: Any = SimpleNamespace(
            holders={(0, slot): node for slot, node in enumerate(self.nodes)},
            members=[Mock()],
            headends=[Mock()],
            shape=SimpleNamespace(group_size=8),
        )
        self.observations = Observations()
        self.ledger = FaultLedger(self.cluster, self.observations)

    def begin_fault(self, now: float, slot: int, destroys_data: bool = False) -> Fault:
        return self.ledger.begin_faults(now, [self.nodes[slot]], blocks_requests=True, destroys_data=destroys_data)[0]

    def poll_status(self, seconds: range, inactive_slots: set[int]) -> None:
        nodes = [node for slot, node in enumerate(self.nodes) if slot not in inactive_slots]
        self.cluster.status = {"nodes": [{"name": node.name, "state": "active"} for node in nodes]}
        for second in seconds:
            self.ledger.record_status(second)


@pytest.mark.parametrize("active_s, expected_end_s", [(18, 20), (27, 26)])
def test_double_fault_ends_when_a_node_has_caught_up(active_s: int, expected_end_s: int) -> None:
    fixture = LedgerFixture()
    fixture.begin_fault(5, slot=0)
    fault = fixture.begin_fault(10, slot=1)
    fixture.poll_status(range(10, 18), inactive_slots={0, 1})
    fault.end_time = 20
    fixture.poll_status(range(18, active_s), inactive_slots={0, 1})
    fixture.poll_status(range(active_s, 40), inactive_slots={0})
    assert fixture.observations.double_faults == [(0, 10, expected_end_s)]
    assert fixture.observations.max_catch_up_s == expected_end_s - 20


@pytest.mark.parametrize("second_fault, expected_groups", [("pause", set()), ("kill", {0}), ("corrupt", {0})])
def test_only_a_permanent_second_fault_excuses_lost_titles(second_fault: str, expected_groups: set[int]) -> None:
    fixture = LedgerFixture()
    fixture.begin_fault(5, slot=0, destroys_data=True)
    fault = fixture.begin_fault(10, slot=1, destroys_data=second_fault == "corrupt")
    fault.end_time = 12 if second_fault == "pause" else None
    fixture.nodes[1].process = second_fault != "kill"
    assert fixture.ledger.list_groups_beyond_parity() == expected_groups
