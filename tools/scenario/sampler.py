"""Samples the kernel's counters of the local servers and links while the viewers run."""

import os
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from tools.scenario.network import LinkBytes
from tools.scenario.run_record import Figures, ServerRecord
from tools.scenario.server import Server
from tools.scenario.testbed import Testbed

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_MIB = os.sysconf("SC_PAGE_SIZE") / 2**20
LINK_COLUMN_PREFIXES = {"node": "", "gateway": "gateway_"}
TRAFFIC_ROLES = ("node", "gateway", "headend", "load")


@dataclass(frozen=True)
class Counters:
    time: float
    cpu_s: dict[str, float]  # For "host", "stolen" and each role of server.
    link_bytes: LinkBytes


def read_host_cpu_s() -> dict[str, float]:
    """Returns the busy time as "host", and as "stolen" the time that a hypervisor gave to other guests."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split(None, 9)[1:9])
    return {"host": (user + nice + system + irq + softirq) / TICKS_PER_SECOND, "stolen": steal / TICKS_PER_SECOND}


def read_process_usage(process_id: int) -> tuple[float, float]:
    """Returns the CPU seconds and the resident MiB of a process that has not been reaped."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND, int(fields[21]) * PAGE_MIB


def read_process_tree_usage(process_id: int) -> dict[int, tuple[float, float]]:
    """Returns the usage of a process and of its descendants, such as the workers of nginx."""
    usages = {}
    with suppress(FileNotFoundError, ProcessLookupError):
        usages[process_id] = read_process_usage(process_id)
        for child_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
            usages |= read_process_tree_usage(int(child_id))
    return usages


def count_descriptors(process_id: int) -> int:
    """Linux 6.2 and later report the count as the directory's size; earlier versions give 0."""
    with suppress(OSError):
        return os.stat(f"/proc/{process_id}/fd").st_size
    return 0


class Sampler:
    def __init__(self, testbed: Testbed, record: ServerRecord, get_time: Callable[[], float]) -> None:
        """Call when `testbed` has all of its hosts."""
        self._network = testbed.network
        self._scenario = testbed.scenario
        self._hosts = [host for host in testbed.hosts if host.is_local]
        self._record = record
        self._get_time = get_time
        self._servers_by_role: dict[str, list[Server]] = {}
        for server in testbed.servers:
            if server.host.is_local:
                self._servers_by_role.setdefault(server.host.role, []).append(server)
        # Keeps the last values of processes that have ended.
        self._cpu_s_by_process: dict[str, dict[int, float]] = {role: {} for role in self._servers_by_role}
        self._previous_counters: Counters | None = None
        self._window_start_counters: Counters | None = None

    def sample_counters(self) -> None:
        """Adds one row for the time since the previous call."""
        now, cpu_s, row = self._get_time(), read_host_cpu_s(), {}
        for role, servers in self._servers_by_role.items():
            usages: dict[int, tuple[float, float]] = {}
            for process_id in filter(None, map(Server.get_process_id, servers)):
                usages |= read_process_tree_usage(process_id)
            self._cpu_s_by_process[role] |= {process_id: usage[0] for process_id, usage in usages.items()}
            cpu_s[role] = sum(self._cpu_s_by_process[role].values())
            row[f"max_{role}_rss_mib"] = round(max((usage[1] for usage in usages.values()), default=0), 1)
            row[f"max_{role}_descriptors"] = max(map(count_descriptors, usages), default=0)
            if heap_bytes := max(map(Server.read_heap_bytes, servers)):
                row[f"max_{role}_heap_mib"] = round(heap_bytes / 2**20, 2)
        counters = Counters(now, cpu_s, self._network.read_link_bytes())
        if self._previous_counters:
            self._record.samples.append(row | self._compute_rates(self._previous_counters, counters))
        self._previous_counters = counters
        if now >= self._scenario.measure_from_s:
            self._window_start_counters = self._window_start_counters or counters
            for name in (f"max_{role}_rss_mib" for role in self._servers_by_role):
                self._record.figures[name] = max(self._record.figures.get(name, 0), row[name])

    def compute_figures(self) -> None:
        first, last = self._window_start_counters, self._previous_counters
        if first and last and last.time > first.time:
            scale = (self._scenario.duration_s - self._scenario.measure_from_s) / (last.time - first.time)
            cpu_s = {role: (last.cpu_s[role] - first.cpu_s[role]) * scale for role in last.cpu_s}
            self._record.figures |= {f"{role}_cpu_s": value for role, value in cpu_s.items()}
            self._record.figures["server_cpu_s"] = sum(cpu_s[role] for role in self._servers_by_role)

    def _compute_rates(self, previous: Counters, current: Counters) -> Figures:
        period_s = current.time - previous.time
        row: Figures = {"second": round(previous.time)}
        for role, cpu_s in current.cpu_s.items():
            row[f"{role}_cpu_cores"] = round((cpu_s - previous.cpu_s[role]) / period_s, 2)
        traffic_mbit = dict.fromkeys(TRAFFIC_ROLES, 0.0)
        for index, direction in enumerate(("egress", "ingress")):
            for host in self._hosts:
                mbit = (current.link_bytes[host.name][index] - previous.link_bytes[host.name][index]) * 8e-6 / period_s
                if host.role in LINK_COLUMN_PREFIXES:
                    row[f"{LINK_COLUMN_PREFIXES[host.role]}{direction}_mbit:{host.name}"] = round(mbit, 2)
                if host.role in traffic_mbit:
                    traffic_mbit[host.role] += mbit
        return row | {f"{role}_traffic_kbit": round(mbit * 1000) for role, mbit in traffic_mbit.items()}
