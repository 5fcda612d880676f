"""Derives from a run's timeline which faults were in effect, and so which promises they suspended."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from tools.checker.observations import Observations
from tools.scenario.layout import list_names
from tools.scenario.timeline import Entry, FaultEnd, FaultStart, GatewayAnswer, RunEnd, ServerStart, Slot, StatusAnswer
from tools.scenario_file import ClusterShape

# The time after which a head-end's status reflects a node's restart.
STATUS_DELAY_S = 3.0


@dataclass(eq=False)
class Fault:
    start: FaultStart
    slot: Slot | None
    end_time: float | None = None
    inactive_time: float = 0  # The last status request in which the slot's holder was not active.
    is_repaired: bool = False

    @property
    def recovery_time(self) -> float:
        return max(self.end_time or 0, self.inactive_time)

    @property
    def is_permanent(self) -> bool:
        return self.start.destroys_data or (self.start.kills_process and self.end_time is None)


def list_groups(slots: set[Slot], min_slot_count: int) -> set[int]:
    return {group for group, count in Counter(group for group, _ in slots).items() if count >= min_slot_count}


class PeriodRecorder:
    """Appends (group, start, end) to `periods` when a group leaves the set that is passed to set_groups."""

    def __init__(self, periods: list[tuple[int, float, float]]) -> None:
        self._periods = periods
        self._starts: dict[int, float] = {}

    def set_groups(self, groups: set[int], now: float, end_times: dict[int, float] | None = None) -> None:
        """`end_times` has the groups that are known to have left before `now`."""
        self._periods += [
            (group, start, (end_times or {}).get(group, now))
            for group, start in self._starts.items()
            if group not in groups
        ]
        self._starts = {group: self._starts.get(group, now) for group in groups}


class OutageRecorder:
    """Appends (start, end) to `periods` when an outage ends."""

    def __init__(self, periods: list[tuple[float, float]]) -> None:
        self._periods = periods
        self.start_time: float | None = None

    def begin_outage(self, now: float) -> None:
        if self.start_time is None:
            self.start_time = now

    def end_outage(self, now: float) -> None:
        """Ignores the answer to a request that was sent before the outage."""
        if self.start_time is not None and self.start_time < now:
            self._periods.append((self.start_time, now))
            self.start_time = None


class FaultLedger:
    """A slot is faulty from a fault's start until its holder, the same node or a spare, is active and has no fault."""

    def __init__(self, shape: ClusterShape) -> None:
        self.entries: list[Entry] = []
        self.holders: dict[Slot, str] = {}
        self.observations = Observations()  # Has the periods and figures that follow from `entries`.
        self.headend_outage = OutageRecorder(self.observations.headend_outages)
        self.gateway_outage = OutageRecorder(self.observations.gateway_outages)
        self._report_outage = OutageRecorder(self.observations.report_outages)  # Always within `gateway_outage`.
        self._shape = shape
        self._faults: list[Fault] = []
        self._double_faults = PeriodRecorder(self.observations.double_faults)
        self._quorum_losses = PeriodRecorder(self.observations.quorum_losses)
        # Each set has the simultaneous faults of one group, of which at least one destroyed data.
        self._damage_sets: set[tuple[int, frozenset[Fault]]] = set()

    def add_entry(self, entry: Entry) -> None:
        """Only the ends of faults and the starts of servers may follow RunEnd."""
        self.entries.append(entry)
        match entry:
            case FaultStart():
                self._begin_fault(entry)
            case FaultEnd() | ServerStart():
                for fault in self._faults:
                    if fault.end_time is None and entry.ends_fault(fault.start):
                        fault.end_time = entry.time
            case StatusAnswer():
                self._apply_status(entry)
            case GatewayAnswer() if not self._are_gateways_blocked(unneeded_peers={"gateways"}):
                self.gateway_outage.end_outage(entry.time)
                self._report_outage.end_outage(entry.time)
            case RunEnd():
                self._end_run(entry)

    def list_unreachable_servers(self, unneeded_peers: Collection[str] = ()) -> set[str]:
        """A partition from one of `unneeded_peers` does not count."""
        starts = (fault.start for fault in self._faults if fault.end_time is None)
        return {start.server for start in starts if start.blocks_requests and start.peers not in unneeded_peers}

    def list_killed_servers(self) -> set[str]:
        return {fault.start.server for fault in self._faults if fault.start.kills_process and fault.end_time is None}

    def list_groups_beyond_parity(self) -> set[int]:
        """Returns the groups that lost data while more than `parity_count` slots had lost data or stayed dead."""
        return {
            group
            for group, faults in self._damage_sets
            if len({fault.slot for fault in faults if fault.is_permanent}) > self._shape.parity_count
        }

    def _begin_fault(self, start: FaultStart) -> None:
        slot = next((slot for slot, holder in self.holders.items() if holder == start.server), None)
        self._faults.append(Fault(start, slot))
        if not self._has_control_plane():
            self.headend_outage.begin_outage(start.time)
        if self._are_gateways_blocked(unneeded_peers={"gateways"}):
            self.gateway_outage.begin_outage(start.time)
        if self._are_gateways_blocked(unneeded_peers={"gateways", "headends"}):
            self._report_outage.begin_outage(start.time)
        self._update_groups(start.time)

    def _apply_status(self, status: StatusAnswer) -> None:
        self.holders |= {(group, slot): holder for group, slot, holder in status.new_holders}
        if self._has_control_plane():
            self.headend_outage.end_outage(status.time)
        recovery_times: dict[int, float] = {}
        for slot, fault in self._list_slot_faults():
            is_same_holder = self.holders[slot] == fault.start.server
            has_ended = fault.end_time is not None and status.time > fault.end_time + STATUS_DELAY_S
            if self.holders[slot] in status.inactive_holders:
                fault.inactive_time = status.time
            elif has_ended or not is_same_holder:
                fault.is_repaired = True
                recovery_time = fault.recovery_time if is_same_holder else status.time
                recovery_times[slot[0]] = max(recovery_times.get(slot[0], 0), recovery_time)
            if fault.end_time is not None and is_same_holder:
                catch_up_s = fault.recovery_time - fault.end_time
                self.observations.max_catch_up_s = max(self.observations.max_catch_up_s or 0, catch_up_s)
        self._update_groups(status.time, recovery_times)

    def _end_run(self, end: RunEnd) -> None:
        for outage in (self.headend_outage, self.gateway_outage, self._report_outage):
            outage.end_outage(end.time)
        for recorder in (self._double_faults, self._quorum_losses):
            recorder.set_groups(set(), end.time)
        unreachable_servers = self.list_unreachable_servers()
        degraded_groups = {group for (group, _), holder in self.holders.items() if holder in unreachable_servers}
        self.observations.degraded_groups_at_end = self._shape.groups - len(set(end.full_groups) - degraded_groups)

    def _count_reachable(self, role: str, count: int) -> int:
        return len(set(list_names(role, count)) - self.list_unreachable_servers())

    def _are_gateways_blocked(self, unneeded_peers: Collection[str]) -> bool:
        gateways = set(list_names("gateway", self._shape.gateways))
        return bool(gateways) and gateways <= self.list_unreachable_servers(unneeded_peers)

    def _has_control_plane(self) -> bool:
        member_count = self._shape.metadata_members
        has_etcd_quorum = 2 * self._count_reachable("etcd", member_count) > member_count
        return has_etcd_quorum and self._count_reachable("headend", self._shape.headends) > 0

    def _list_slot_faults(self) -> list[tuple[Slot, Fault]]:
        return [(fault.slot, fault) for fault in self._faults if fault.slot and not fault.is_repaired]

    def _update_groups(self, now: float, recovery_times: dict[int, float] | None = None) -> None:
        slot_faults, parity_count = self._list_slot_faults(), self._shape.parity_count
        faulty_slots = {slot for slot, _ in slot_faults}
        self._double_faults.set_groups(list_groups(faulty_slots, parity_count + 1), now, recovery_times)
        for group in {slot[0] for slot, fault in slot_faults if fault.start.destroys_data}:
            self._damage_sets.add((group, frozenset(fault for slot, fault in slot_faults if slot[0] == group)))
        # A read quorum is all nodes but `parity_count` + 1, and at least two; see docs/design/positions.md.
        min_blocked_count = min(parity_count + 2, self._shape.group_size - 1)
        blocked_slots = {slot for slot, fault in slot_faults if fault.start.blocks_requests}
        self._quorum_losses.set_groups(list_groups(blocked_slots, min_blocked_count), now)
