"""Samples the metrics and the disk use of the local nodes and etcd members."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from itertools import product

from tools.scenario.cluster import Cluster
from tools.scenario.run_record import Figures, ServerRecord
from tools.scenario.sampler import count_descriptors, read_process_usage
from tools.scenario.server import Server, list_local, measure_disk_bytes

POSITION_ARCHIVE_PATTERNS = ("positions/recent-??", "positions/bucket-????")


def measure_position_archive_bytes(nodes: list[Server]) -> int:
    byte_count = 0
    for node, pattern in product(list_local(nodes), POSITION_ARCHIVE_PATTERNS):
        with suppress(FileNotFoundError):  # A restart may be emptying the disk.
            byte_count += sum(path.stat().st_blocks * 512 for path in node.data_directory.glob(pattern))
    return byte_count


def measure_disk_use(cluster: Cluster) -> Figures:
    """Replicas grow with demand and position archives with each stream, so "total_node_disk_mib" excludes both."""
    other_bytes = measure_disk_bytes(cluster.nodes, excluded_patterns=("replicas", *POSITION_ARCHIVE_PATTERNS))
    return {
        "total_node_disk_mib": round(other_bytes / 2**20, 1),
        "total_etcd_disk_mib": round(measure_disk_bytes(cluster.members) / 2**20, 1),
        "replica_bytes": measure_disk_bytes(cluster.nodes, "replicas"),
        "position_archive_bytes": measure_position_archive_bytes(cluster.nodes),
    }


class ClusterSampler:
    def __init__(
        self, cluster: Cluster, record: ServerRecord, window_start: float, get_time: Callable[[], float]
    ) -> None:
        self._cluster = cluster
        self._record = record
        self._window_start = window_start
        self._get_time = get_time
        self._metrics_by_process: dict[int, Figures] = {}  # Keeps the last values of processes that have ended.
        self._other_descriptor_counts: dict[str, int] = {}  # By node, without the connections of its viewers.

    async def sample_disk_use(self) -> None:
        second = int(self._get_time())
        self._record.samples.append({"second": second} | await asyncio.to_thread(measure_disk_use, self._cluster))

    async def sample_etcd_heap(self, members: list[Server]) -> None:
        """Records the live heap. Go collects garbage at twice that size, and resident memory lags by many minutes."""
        second = int(self._get_time())
        scrapes = await asyncio.gather(*map(self._cluster.http.fetch_metrics, list_local(members)))
        if heap_sizes := [metrics["go_memstats_next_gc_bytes"] / 2 for metrics in scrapes if metrics]:
            self._record.samples.append({"second": second, "max_etcd_heap_mib": round(max(heap_sizes) / 2**20, 1)})

    async def scrape_nodes(self, nodes: list[Server]) -> None:
        second = round(self._get_time())
        await asyncio.gather(*map(self._scrape_node, list_local(nodes)))
        descriptor_count = max(self._other_descriptor_counts.values(), default=0)
        self._record.samples.append({"second": second, "max_node_other_descriptors": descriptor_count})

    def compute_figures(self) -> None:
        def list_values(name: str) -> list[float]:
            return [metrics[f"stripecast_{name}"] for metrics in self._metrics_by_process.values()]

        self._record.figures |= {
            "max_reconstruction_ingress_ratio": max(list_values("max_reconstruction_ingress_ratio"), default=0),
            "reconstruction_s": sum(list_values("reconstruction_seconds_total")),
            "reconstruction_count": sum(list_values("reconstructions_total")),
            "holder_bytes": measure_disk_bytes(self._cluster.holders.values()),
            "replica_bytes": measure_disk_bytes(self._cluster.nodes, "replicas"),
        }
        rebuild_rates = [
            metrics["stripecast_rebuild_bytes_total"] * 8e-6 / rebuild_s
            for metrics in self._metrics_by_process.values()
            if (rebuild_s := metrics.get("stripecast_rebuild_seconds_total"))
        ]
        if rebuild_rates:
            self._record.figures["min_rebuild_mbit"] = min(rebuild_rates)

    async def _scrape_node(self, node: Server) -> None:
        process_id = node.get_process_id()
        metrics = await self._cluster.http.fetch_metrics(node)
        has_started = "stripecast_subscriptions" in metrics  # A node answers while it still opens its disk.
        if not has_started or not process_id or process_id != node.get_process_id():
            return
        self._metrics_by_process[process_id] = metrics
        subscription_count = int(metrics["stripecast_subscriptions"])
        self._other_descriptor_counts[node.name] = count_descriptors(process_id) - subscription_count
        if self._get_time() >= self._window_start:
            rss_mib = read_process_usage(process_id)[1] - metrics["stripecast_unit_cache_bytes"] / 2**20
            figures, name = self._record.figures, "max_node_rss_without_cache_mib"
            figures[name] = max(figures.get(name, 0), rss_mib)
