"""Samples kernel counters and node metrics while the viewers run."""

import asyncio
import os
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import product
from pathlib import Path

from tools.checker.observations import Observations
from tools.scenario.cluster import Cluster
from tools.scenario.network import read_link_bytes
from tools.scenario.server import Server, measure_disk_bytes

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_MIB = os.sysconf("SC_PAGE_SIZE") / 2**20
POSITION_ARCHIVE_PATTERNS = ("positions/recent-??", "positions/bucket-????")


@dataclass(frozen=True)
class Counters:
    time: float
    cpu_s: dict[str, float]  # For "host", "stolen" and each role of server.
    link_bytes: dict[str, tuple[int, int]]

    def sum_link_bytes(self, role: str) -> int:
        """Returns the bytes that the hosts of `role` have sent and received."""
        return sum(sum(byte_counts) for name, byte_counts in self.link_bytes.items() if name.startswith(f"{role}-"))


def read_host_cpu_s() -> dict[str, float]:
    """Returns the busy time as "host", and as "stolen" the time that a hypervisor gave to other guests."""
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split(None, 9)[1:9])
    return {"host": (user + nice + system + irq + softirq) / TICKS_PER_SECOND, "stolen": steal / TICKS_PER_SECOND}


def read_process_usage(process_id: int) -> tuple[float, float]:
    """Returns the CPU seconds and the resident MiB of a child process that has not been reaped."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND, int(fields[21]) * PAGE_MIB


def count_descriptors(process_id: int) -> int:
    """Linux 6.2 and later report the count as the directory's size; earlier versions give 0."""
    with suppress(OSError):
        return os.stat(f"/proc/{process_id}/fd").st_size
    return 0


def measure_position_archive_bytes(nodes: list[Server]) -> int:
    byte_count = 0
    for node, pattern in product(nodes, POSITION_ARCHIVE_PATTERNS):
        with suppress(FileNotFoundError):  # A restart may be emptying the disk.
            byte_count += sum(path.stat().st_blocks * 512 for path in node.data_directory.glob(pattern))
    return byte_count


def measure_disk_use(cluster: Cluster) -> dict[str, float]:
    """Replicas grow with demand and position archives with each stream, so "total_node_disk_mib" excludes both."""
    other_bytes = measure_disk_bytes(cluster.nodes, excluded_patterns=("replicas", *POSITION_ARCHIVE_PATTERNS))
    return {
        "total_node_disk_mib": round(other_bytes / 2**20, 1),
        "total_etcd_disk_mib": round(measure_disk_bytes(cluster.members) / 2**20, 1),
        "replica_bytes": measure_disk_bytes(cluster.nodes, "replicas"),
        "position_archive_bytes": measure_position_archive_bytes(cluster.nodes),
    }


class Sampler:
    def __init__(
        self, cluster: Cluster, observations: Observations, window_start: float, get_time: Callable[[], float]
    ) -> None:
        self._cluster = cluster
        self._observations = observations
        self._window_start = window_start
        self._get_time = get_time
        self._servers_by_role = {"node": cluster.nodes, "headend": cluster.headends, "etcd": cluster.members}
        # Both keep the last values of processes that have ended.
        self._cpu_s_by_process: dict[str, dict[int, float]] = {role: {} for role in self._servers_by_role}
        self._metrics_by_process: dict[int, dict[str, float]] = {}
        self._other_descriptor_counts: dict[str, int] = {}  # By node, without the connections of its viewers.
        self._previous_counters: Counters | None = None
        self._window_start_counters: Counters | None = None

    def sample_counters(self) -> None:
        """Adds one row for the time since the previous call."""
        now, cpu_s, row = self._get_time(), read_host_cpu_s(), {}
        for role, servers in self._servers_by_role.items():
            process_ids = list(filter(None, map(Server.get_process_id, servers)))
            usages = {process_id: read_process_usage(process_id) for process_id in process_ids}
            self._cpu_s_by_process[role] |= {process_id: usage[0] for process_id, usage in usages.items()}
            cpu_s[role] = sum(self._cpu_s_by_process[role].values())
            row[f"max_{role}_rss_mib"] = round(max((usage[1] for usage in usages.values()), default=0), 1)
            row[f"max_{role}_descriptors"] = max(map(count_descriptors, process_ids), default=0)
            if heap_bytes := max(map(Server.read_heap_bytes, servers), default=0):
                row[f"max_{role}_heap_mib"] = round(heap_bytes / 2**20, 2)
        row["max_node_other_descriptors"] = max(self._other_descriptor_counts.values(), default=0)
        counters = Counters(now, cpu_s, read_link_bytes())
        if self._previous_counters:
            self._observations.samples.append(row | self._compute_rates(self._previous_counters, counters))
        self._previous_counters = counters
        if now >= self._window_start:
            self._window_start_counters = self._window_start_counters or counters
            peak_mib = self._observations.max_headend_rss_mib or 0
            self._observations.max_headend_rss_mib = max(peak_mib, row["max_headend_rss_mib"])

    async def sample_disk_use(self) -> None:
        self._observations.samples.append(
            {"second": int(self._get_time())} | await asyncio.to_thread(measure_disk_use, self._cluster)
        )

    async def sample_etcd_heap(self, members: list[Server]) -> None:
        """Records the live heap. Go collects garbage at twice that size, and resident memory lags by many minutes."""
        second, scrapes = int(self._get_time()), await asyncio.gather(*map(self._cluster.http.fetch_metrics, members))
        if heap_sizes := [metrics["go_memstats_next_gc_bytes"] / 2 for metrics in scrapes if metrics]:
            self._observations.samples.append(
                {"second": second, "max_etcd_heap_mib": round(max(heap_sizes) / 2**20, 1)}
            )

    async def scrape_nodes(self, nodes: list[Server]) -> None:
        await asyncio.gather(*map(self._scrape_node, nodes))

    def compute_figures(self, window_s: float) -> None:
        observations, first, last = self._observations, self._window_start_counters, self._previous_counters
        if first and last and last.time > first.time:
            scale = window_s / (last.time - first.time)
            cpu_s = {role: (last.cpu_s[role] - first.cpu_s[role]) * scale for role in last.cpu_s}
            observations.host_cpu_s = cpu_s["host"]
            observations.node_cpu_s = cpu_s["node"]
            observations.server_cpu_s = sum(cpu_s[role] for role in self._servers_by_role)
        ratios, rebuild_rates = [], []
        for metrics in self._metrics_by_process.values():
            ratios.append(metrics["stripecast_max_reconstruction_ingress_ratio"])
            if rebuild_s := metrics.get("stripecast_rebuild_seconds_total"):
                rebuild_rates.append(metrics["stripecast_rebuild_bytes_total"] * 8e-6 / rebuild_s)
        observations.max_reconstruction_ingress_ratio = max(ratios, default=0) or None
        observations.rebuild_mbit = min(rebuild_rates, default=None)
        chain_s, chain_count = (
            sum(metrics[name] for metrics in self._metrics_by_process.values())
            for name in ("stripecast_reconstruction_seconds_total", "stripecast_reconstructions_total")
        )
        observations.reconstruction_mean_s = chain_s / chain_count if chain_count else None

    def _compute_rates(self, previous: Counters, current: Counters) -> dict[str, float]:
        period_s = current.time - previous.time
        row: dict[str, float] = {"second": round(previous.time)}
        for role, cpu_s in current.cpu_s.items():
            row[f"{role}_cpu_cores"] = round((cpu_s - previous.cpu_s[role]) / period_s, 2)
        for index, direction in enumerate(("egress", "ingress")):
            for node in self._cluster.nodes:
                byte_count = current.link_bytes[node.name][index] - previous.link_bytes[node.name][index]
                row[f"{direction}_mbit:{node.name}"] = round(byte_count * 8e-6 / period_s, 2)
        for role in ("node", "headend", "load"):
            byte_count = current.sum_link_bytes(role) - previous.sum_link_bytes(role)
            row[f"{role}_traffic_kbit"] = round(byte_count * 8e-3 / period_s)
        return row

    async def _scrape_node(self, node: Server) -> None:
        process_id = node.get_process_id()
        metrics = await self._cluster.http.fetch_metrics(node)
        has_started = "stripecast_subscriptions" in metrics  # A node answers while it still opens its disk.
        if not has_started or not process_id or process_id != node.get_process_id():
            return
        self._metrics_by_process[process_id] = metrics
        self._other_descriptor_counts[node.name] = count_descriptors(process_id) - int(
            metrics["stripecast_subscriptions"]
        )
        if self._get_time() >= self._window_start:
            rss_mib = read_process_usage(process_id)[1] - metrics["stripecast_unit_cache_bytes"] / 2**20
            self._observations.max_node_rss_mib = max(self._observations.max_node_rss_mib or 0, rss_mib)
