"""Tracks which faults are in effect, and so which promises they suspend."""

from collections import Counter
from dataclasses import dataclass
from itertools import permutations

from tools.checker.observations import Observations
from tools.scenario.cluster import Cluster, Slot
from tools.scenario.server import Server

# The time after which a head-end's status reflects a node's restart.
STATUS_DELAY_S = 3.0


@dataclass(eq=False)
class Fault:
    server: Server
    slot: Slot | None
    blocks_requests: bool
    destroys_data: bool
    end_time: float | None = None
    inactive_time: float = 0  # The last status request in which the slot's holder was not active.

    @property
    def recovery_time(self) -> float:
        return max(self.end_time or 0, self.inactive_time)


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


class FaultLedger:
    """A slot is faulty from a fault's start until its holder, the same node or a spare, is active and has no fault."""

    def __init__(self, cluster: Cluster, observations: Observations) -> None:
        self._cluster = cluster
        self._observations = observations
        self._faults: list[Fault] = []
        self._repaired_faults: set[Fault] = set()
        self._double_faults = PeriodRecorder(observations.double_faults)
        self._quorum_losses = PeriodRecorder(observations.quorum_losses)
        self.outage_start: float | None = None  # Set while no head-end is up.
        # (group, fault) for each fault during which the data of another slot of that group was destroyed.
        self._second_faults: set[tuple[int, Fault]] = set()

    def begin_faults(
        self, now: float, servers: list[Server], blocks_requests: bool, destroys_data: bool
    ) -> list[Fault]:
        slots = {server: slot for slot, server in self._cluster.holders.items()}
        faults = [Fault(server, slots.get(server), blocks_requests, destroys_data) for server in servers]
        self._faults += faults
        if self.outage_start is None and not self._has_control_plane():
            self.outage_start = now
        self._update_groups(now)
        return faults

    def list_reachable(self, servers: list[Server]) -> list[Server]:
        blocked = {fault.server for fault in self._faults if fault.blocks_requests and fault.end_time is None}
        return [server for server in servers if server not in blocked]

    def list_faulty_slots(self) -> set[Slot]:
        return {slot for slot, _ in self._list_slot_faults()}

    def list_groups_beyond_parity(self) -> set[int]:
        """Returns the groups that lost data while a second slot had lost data too, or was dead for good."""
        return {
            group
            for group, fault in self._second_faults
            if fault.destroys_data or (fault.end_time is None and not fault.server.process)
        }

    def record_status(self, request_time: float) -> None:
        """Call when a head-end has answered the status request that was sent at `request_time`."""
        if self.outage_start is not None and self.outage_start < request_time and self._has_control_plane():
            self._end_outage(request_time)
        active_names = {node["name"] for node in self._cluster.status["nodes"] if node["state"] == "active"}
        recovery_times: dict[int, float] = {}
        for slot, fault in self._list_slot_faults():
            holder = self._cluster.holders[slot]
            has_ended = fault.end_time is not None and request_time > fault.end_time + STATUS_DELAY_S
            if holder.name not in active_names:
                fault.inactive_time = request_time
            elif has_ended or holder != fault.server:
                self._repaired_faults.add(fault)
                recovery_time = fault.recovery_time if holder == fault.server else request_time
                recovery_times[slot[0]] = max(recovery_times.get(slot[0], 0), recovery_time)
            if fault.end_time is not None and holder == fault.server:
                catch_up_s = fault.recovery_time - fault.end_time
                self._observations.max_catch_up_s = max(self._observations.max_catch_up_s or 0, catch_up_s)
        self._update_groups(request_time, recovery_times)

    def close_periods(self, now: float) -> None:
        self._end_outage(now)
        self._double_faults.set_groups(set(), now)
        self._quorum_losses.set_groups(set(), now)

    def _has_control_plane(self) -> bool:
        members = self._cluster.members
        has_etcd_quorum = 2 * len(self.list_reachable(members)) > len(members)
        return has_etcd_quorum and bool(self.list_reachable(self._cluster.headends))

    def _list_slot_faults(self) -> list[tuple[Slot, Fault]]:
        return [(fault.slot, fault) for fault in self._faults if fault.slot and fault not in self._repaired_faults]

    def _update_groups(self, now: float, recovery_times: dict[int, float] | None = None) -> None:
        slot_faults = self._list_slot_faults()
        self._double_faults.set_groups(list_groups(self.list_faulty_slots(), 2), now, recovery_times)
        self._second_faults |= {
            (slot[0], fault)
            for (damaged_slot, damage), (slot, fault) in permutations(slot_faults, 2)
            if damage.destroys_data and slot[0] == damaged_slot[0] and slot != damaged_slot
        }
        # A read quorum exists unless a whole write quorum is unreachable; see docs/positions.md.
        write_quorum = min(3, self._cluster.shape.group_size - 1)
        blocked_slots = {slot for slot, fault in slot_faults if fault.blocks_requests}
        self._quorum_losses.set_groups(list_groups(blocked_slots, write_quorum), now)

    def _end_outage(self, now: float) -> None:
        if self.outage_start is not None:
            self._observations.headend_outages.append((self.outage_start, now))
            self.outage_start = None
