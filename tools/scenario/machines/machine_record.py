"""The file in which a machine leaves its results for the merge."""

import json
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from tools.scenario.run_record import LibraryRecord, ServerRecord
from tools.scenario.timeline import Entry, parse_entry, serialize_entry
from tools.scenario_file import ScenarioError

RECORD_NAME = "record.json"


@dataclass(frozen=True)
class RunParameters:
    """What must be equal on all machines."""

    scenario: dict[str, Any]
    addresses: list[str]
    start_unix_s: float
    read_back_s: float
    uses_tls: bool
    shapes_links: bool
    settings: dict[str, Any]


@dataclass(frozen=True)
class MachineRecord:
    parameters: RunParameters
    address: str
    join_s: float  # 0, or the time at which the runner was started again.
    timeline: list[Entry]  # Has the faults of all servers; those of other machines are assumed.
    servers: ServerRecord
    library: LibraryRecord | None  # Only of a machine with viewers that has finished its read-back.


def save_record(record: MachineRecord, directory: Path) -> None:
    partial_path = directory / f"{RECORD_NAME}.partial"
    partial_path.write_text(json.dumps(asdict(record) | {"timeline": list(map(serialize_entry, record.timeline))}))
    partial_path.rename(directory / RECORD_NAME)


def load_record(path: Path) -> MachineRecord:
    try:
        fields = json.loads(path.read_text())
        return MachineRecord(
            RunParameters(**fields["parameters"]),
            fields["address"],
            fields["join_s"],
            [parse_entry(*entry) for entry in fields["timeline"]],
            ServerRecord(**fields["servers"]),
            fields["library"] and LibraryRecord(**fields["library"]),
        )
    except (ValueError, KeyError, TypeError) as error:
        raise ScenarioError(f"cannot load {path}: {error!r}; copy it again from its machine") from error
