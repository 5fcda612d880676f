"""Faults that the operator applied to whole machines, which no runner knows of."""

import json
from dataclasses import dataclass
from pathlib import Path

from tools.scenario.machines.assignment import Machine, resolve_address
from tools.scenario.timeline import Entry, FaultEnd, FaultStart, ServerStart
from tools.scenario_file import MIN_POSITIVE, ScenarioError, Section

KILLING_ACTIONS = ("power_loss", "destroy")
ACTIONS = (*KILLING_ACTIONS, "pause", "partition")


@dataclass(frozen=True)
class DeclaredFault:
    machine: Machine
    action: str
    at_s: float
    for_s: float  # 0: it never ends.

    @property
    def kills_runner(self) -> bool:
        return self.action in KILLING_ACTIONS

    def list_entries(self) -> list[Entry]:
        event_id, end_s, names = f"{self.action} at {self.at_s}", self.at_s + self.for_s, self.machine.host.server_names
        entries: list[Entry] = [
            FaultStart(self.at_s, name, event_id, True, self.kills_runner, self.action == "destroy") for name in names
        ]
        if self.for_s:
            entries += (
                ServerStart(end_s, name) if self.kills_runner else FaultEnd(end_s, name, event_id) for name in names
            )
        return entries


def load_declared_faults(path: Path, machines: list[Machine], duration_s: float) -> list[DeclaredFault]:
    try:
        documents = json.loads(path.read_bytes())
    except ValueError as error:
        raise ScenarioError(f"cannot load {path}: {error}") from error
    if not isinstance(documents, list):
        raise ScenarioError(f"{path}: expected a list of faults")
    machines_by_address = {machine.address: machine for machine in machines}
    faults = []
    for index, document in enumerate(documents):
        section = Section(f"{path}[{index}]", document, ["at_s", "action", "address"], ["for_s"])
        machine = machines_by_address.get(resolve_address(str(document["address"])))
        if not machine:
            raise section.make_error("address", "an address of the run's list")
        action, at_s = section.get_choice("action", ACTIONS, ""), section.get_number("at_s", 0, duration_s)
        faults.append(DeclaredFault(machine, action, at_s, section.get_number("for_s", MIN_POSITIVE)))
    return faults
