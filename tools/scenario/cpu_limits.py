"""Limits the cores of the nodes and of the gateways, and the CPU time of all nodes together."""

import asyncio
import os
import statistics
from collections.abc import Iterator
from contextlib import contextmanager

from tools.scenario.control_group import ControlGroup
from tools.scenario.run_record import Figures
from tools.scenario_file import Event, ScenarioError

USAGE_WINDOW_S = 10


@contextmanager
def reserve_cores(key: str, core_count: int) -> Iterator[list[int]]:
    """Yields `core_count` cores that the caller, and the threads and processes that it starts, no longer use."""
    cores = sorted(os.sched_getaffinity(0))
    other_count = len(cores) - core_count
    if other_count < 1:
        raise ScenarioError(f"cluster.{key}={core_count} leaves the viewers none of the {len(cores)} available cores")
    os.sched_setaffinity(0, cores[:other_count])
    try:
        yield cores[other_count:]
    finally:
        os.sched_setaffinity(0, cores)


class CpuLimiter:
    """Applies the action "limit_cpu". Where events overlap, the strictest applies."""

    def __init__(self, control_group: ControlGroup, samples: list[Figures]) -> None:
        self._control_group = control_group
        self._samples = samples
        self._core_counts: list[float] = []

    async def apply_event(self, event: Event) -> None:
        rows = [row for row in self._samples if row["second"] >= event.at_s - USAGE_WINDOW_S]
        usages = [row["node_cpu_cores"] for row in rows if "node_cpu_cores" in row]
        core_count = event.fraction * statistics.fmean(usages or [0])
        self._core_counts.append(core_count)
        try:
            self._control_group.set_cpu_limit(min(self._core_counts))
            await asyncio.sleep(event.for_s)
        finally:
            self._core_counts.remove(core_count)
            self._control_group.set_cpu_limit(min(self._core_counts, default=None))
