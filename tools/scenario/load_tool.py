"""Runs stripecast-load on the viewers' hosts."""

import asyncio
import json
import math
import os
from collections.abc import Collection
from dataclasses import dataclass
from itertools import count

from tools.scenario.network import Host
from tools.scenario.processes import read_log_tail, start_process, wait_for_exit
from tools.scenario.testbed import Testbed
from tools.scenario_file import Scenario, ScenarioError

VIEWER_STARTUP_S = 0.5
DESCRIPTORS_PER_SHARD = 15_000
# The load that keeps a viewer process below about half of a core.
MBIT_PER_SHARD = 1500
VIEWERS_PER_SHARD = 400
DOWNLINK_COST_FACTOR = 2  # An emulated downlink reads in small pieces.


@dataclass(frozen=True)
class TransferOutcome:
    title: int
    byte_count: int = 0
    error: str = ""
    groups: Collection[int] = ()  # After an error: the groups that the catalog lists for the title.


def choose_shard_count(scenario: Scenario) -> int:
    cluster = scenario.cluster
    viewer_count = scenario.viewer_count + sum(event.count for event in scenario.events)
    mbit = min(viewer_count * scenario.mean_bitrate_mbit, cluster.groups * cluster.group_size * cluster.link_mbit)
    if "downlink_mbit" in scenario.document["viewers"]:
        mbit *= DOWNLINK_COST_FACTOR
    count_for_cpu = min(max(mbit / MBIT_PER_SHARD, viewer_count / VIEWERS_PER_SHARD), os.cpu_count() or 1)
    return math.ceil(max(1, count_for_cpu, viewer_count * cluster.group_size / DESCRIPTORS_PER_SHARD))


class LoadTool:
    def __init__(self, testbed: Testbed, client_flags: list[str]) -> None:
        scenario, network = testbed.scenario, testbed.network
        self._program = testbed.options.program_directory / "stripecast-load"
        self._client_flags = client_flags
        self._directory = testbed.directory
        self._hosts = network.add_hosts("viewers", (f"load-{index}" for index in range(choose_shard_count(scenario))))
        self._log_indexes = count()
        self._thread_count = min(max(4, 4 * len(self._hosts)), 16, os.cpu_count() or 1)
        self._titles_per_thread = max(3, math.ceil(3 * scenario.cluster.groups / self._thread_count))

    async def write_checksums(self) -> None:
        flags = [f"--output={self._directory.library}", f"--threads={self._thread_count}"]
        await self._run_program(self._hosts[0], "checksums", flags)

    async def transfer_titles(self, command: str, titles: Collection[int]) -> list[TransferOutcome]:
        """Runs `command`, "ingest" or "read-back"."""
        if not titles:
            return []
        flags = [f"--threads={self._thread_count}", f"--titles-per-thread={self._titles_per_thread}"]
        flags += [*self._client_flags, "--titles", *map(str, titles)]
        lines = await self._run_program(self._hosts[0], command, flags, len(titles))
        return [TransferOutcome(**json.loads(line)) for line in lines]

    async def upload_segments(self) -> None:
        await self._run_program(self._hosts[0], "upload-segments", self._client_flags)

    async def run_viewers(self, start_unix_s: float, command: str = "play", *extra_flags: str) -> None:
        async def run_shard(index: int, host: Host) -> None:
            flags = [f"--shard-index={index}", f"--shard-count={len(self._hosts)}", f"--start-time={start_unix_s}"]
            flags += [*self._client_flags, f"--output={self._directory.histories}/{index}.log"]
            await self._run_program(host, command, [*flags, *extra_flags])

        await asyncio.gather(*(run_shard(index, host) for index, host in enumerate(self._hosts)))

    async def _run_program(self, host: Host, command: str, flags: list[str], line_count: int = 0) -> list[str]:
        """Returns the lines of output. With a `line_count`, they decide on success instead of the exit code."""
        log_path = self._directory.logs / f"load-{next(self._log_indexes)}-{command}.log"
        output_path = log_path.with_suffix(".out")
        arguments = host.wrap_command([self._program, command, self._directory.scenario, *flags])
        exit_code = await wait_for_exit(start_process(arguments, log_path, output_path))
        lines = output_path.read_text().splitlines()
        if len(lines) != line_count or (exit_code and not line_count):
            raise ScenarioError(f"stripecast-load {command} exited with {exit_code}:\n{read_log_tail(log_path)}")
        return lines
