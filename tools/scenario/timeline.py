"""The faults that a runner applied and the answers that it got. Times are seconds from the start of the viewers."""

from dataclasses import asdict, dataclass
from typing import Any, get_args

# A group index and a slot index.
Slot = tuple[int, int]


@dataclass(frozen=True)
class ServerEntry:
    time: float
    server: str


@dataclass(frozen=True)
class FaultStart(ServerEntry):
    event_id: str
    blocks_requests: bool = False
    kills_process: bool = False
    destroys_data: bool = False
    peers: str = "all"  # Those whose requests it blocks, as in a partition's "from".


@dataclass(frozen=True)
class FaultEnd(ServerEntry):
    event_id: str

    def ends_fault(self, start: FaultStart) -> bool:
        return (start.server, start.event_id) == (self.server, self.event_id)


@dataclass(frozen=True)
class ServerStart(ServerEntry):
    def ends_fault(self, start: FaultStart) -> bool:
        return start.server == self.server and start.kills_process


@dataclass(frozen=True)
class StatusAnswer:
    time: float  # Of the request, which a head-end has answered.
    new_holders: list[tuple[int, int, str]]  # The group, slot and node of each change since the previous answer.
    inactive_holders: list[str]


@dataclass(frozen=True)
class GatewayAnswer:
    time: float  # Of the request.


@dataclass(frozen=True)
class RunEnd:
    time: float
    full_groups: list[int]  # Those with full redundancy in the last status.


Entry = FaultStart | FaultEnd | ServerStart | StatusAnswer | GatewayAnswer | RunEnd
ENTRY_TYPES = {entry_type.__name__: entry_type for entry_type in get_args(Entry)}


def serialize_entry(entry: Entry) -> tuple[str, dict[str, Any]]:
    return type(entry).__name__, asdict(entry)


def parse_entry(type_name: str, fields: dict[str, Any]) -> Entry:
    entry: Entry = ENTRY_TYPES[type_name](**fields)
    return entry
