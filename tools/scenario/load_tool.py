"""Runs stripecast-load on the viewers' hosts."""

import asyncio
import json
import math
import os
import subprocess
from collections.abc import Collection
from dataclasses import dataclass
from itertools import count, cycle
from pathlib import Path

from tools.scenario.layout import plan_viewer_hosts
from tools.scenario.load_sizing import estimate_reserved_mib
from tools.scenario.network import Host
from tools.scenario.processes import read_log_tail, start_process, wait_for_exit, wait_until
from tools.scenario.testbed import Testbed
from tools.scenario_file import PATH_COUNT, Event, ScenarioError

VIEWER_STARTUP_S = 0.5  # From the choice of the start time to that time.


@dataclass(frozen=True)
class TransferOutcome:
    title: int
    byte_count: int = 0
    error: str = ""
    has_wrong_content: bool = False  # A read-back returned other bytes than the ingest, which no fault excuses.
    groups: Collection[int] = ()  # After an error: the groups that the catalog lists for the title.


@dataclass(frozen=True)
class LoadProcess:
    process: subprocess.Popen[bytes]
    log_path: Path

    def read_output(self) -> list[str]:
        return self.log_path.with_suffix(".out").read_text().splitlines()

    async def has_responded(self) -> bool:
        return bool(self.read_output()) or self.process.poll() is not None

    async def wait_for_output(self, line_count: int = 0) -> list[str]:
        """Returns the lines of output. With a `line_count`, they decide on success instead of the exit code."""
        exit_code = await wait_for_exit(self.process)
        lines = self.read_output()
        if len(lines) != line_count if line_count else exit_code:
            raise ScenarioError(f"{self.log_path.stem} exited with {exit_code}:\n{read_log_tail(self.log_path)}")
        return lines


class LoadTool:
    """Shard `i` runs on viewer host `i` modulo their count. Titles are transferred from the first local one."""

    def __init__(self, testbed: Testbed, client_flags: list[str]) -> None:
        scenario = testbed.scenario
        self._network = testbed.network
        self._shard_count = testbed.shard_count
        self._program = testbed.options.program_directory / "stripecast-load"
        self._client_flags = client_flags
        self._directory = testbed.directory
        self._hosts = testbed.add_hosts(plan_viewer_hosts(testbed.viewer_host_count))
        self._log_indexes = count()
        self._viewer_processes: list[LoadProcess] = []
        self._reserved_mib = round(estimate_reserved_mib(scenario) / self._shard_count)
        self._thread_count = min(4 * self._shard_count, 16, os.cpu_count() or 1)
        self._titles_per_thread = max(3, math.ceil(3 * scenario.cluster.groups / self._thread_count))

    async def write_checksums(self) -> None:
        flags = [f"--output={self._directory.library}", f"--threads={self._thread_count}"]
        await self._start_program(self._hosts[0], "checksums", flags).wait_for_output()

    async def transfer_titles(self, command: str, titles: Collection[int]) -> list[TransferOutcome]:
        """Runs `command`, "ingest" or "read-back"."""
        if not titles:
            return []
        flags = [f"--threads={self._thread_count}", f"--titles-per-thread={self._titles_per_thread}"]
        flags += [*self._client_flags, "--titles", *map(str, titles)]
        host = next(host for host in self._hosts if host.is_local)
        lines = await self._start_program(host, command, flags).wait_for_output(len(titles))
        return [TransferOutcome(**json.loads(line)) for line in lines]

    async def upload_segments(self) -> None:
        await self._start_program(self._hosts[0], "upload-segments", self._client_flags).wait_for_output()

    async def prepare_viewers(self, command: str, *extra_flags: str) -> None:
        """Starts the viewers' processes, and waits until they have reserved their memory."""
        for index, host in zip(range(self._shard_count), cycle(self._hosts)):
            if not host.is_local:
                continue
            flags = [f"--shard-index={index}", f"--shard-count={self._shard_count}", "--read-start-time"]
            flags += [f"--reserved-memory-mib={self._reserved_mib}", *self._client_flags, *extra_flags]
            flags += [f"--output={self._directory.histories}/{index}.log"]
            self._viewer_processes.append(self._start_program(host, command, flags))
        for shard in self._viewer_processes:
            await wait_until(shard.has_responded, "the viewers are ready", timeout_s=600)

    async def run_viewers(self, start_unix_s: float) -> None:
        start_line = f"{start_unix_s}\n".encode()
        for shard in self._viewer_processes:
            if shard.process.stdin and shard.process.poll() is None:
                shard.process.stdin.write(start_line)
                shard.process.stdin.close()
        await asyncio.gather(*(shard.wait_for_output() for shard in self._viewer_processes))

    async def congest_paths(self, event: Event) -> None:
        hosts = [host for index, host in enumerate(self._hosts) if event.congests_shard(index)]
        self._network.set_link_rate(hosts, event.link_mbit * PATH_COUNT / len(self._hosts))
        try:
            await asyncio.sleep(event.for_s)
        finally:
            self._network.set_link_rate(hosts, 0)

    def _start_program(self, host: Host, command: str, flags: list[str]) -> LoadProcess:
        log_path = self._directory.logs / f"load-{next(self._log_indexes)}-{command}.log"
        arguments = host.wrap_command([self._program, command, self._directory.scenario, *flags])
        return LoadProcess(start_process(arguments, log_path, log_path.with_suffix(".out")), log_path)
