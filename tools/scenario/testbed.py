"""The network, directories and processes of one run, from an empty machine to the report and back."""

import asyncio
import json
import os
import shutil
import sys
import time
from collections.abc import Callable, Coroutine, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tools.checker.observations import Observations
from tools.checker.run_directory import RunDirectory, check_run
from tools.scenario.configuration import RunOptions
from tools.scenario.cpu_limits import reserve_cores
from tools.scenario.layout import HostPlan
from tools.scenario.load_sizing import choose_shard_count
from tools.scenario.namespace_network import create_network
from tools.scenario.network import Host, Network
from tools.scenario.server import Server, kill_servers
from tools.scenario.workspace import create_workspace, mount_tmpfs
from tools.scenario_file import Scenario


@dataclass
class Testbed:
    scenario: Scenario
    options: RunOptions
    network: Network
    workspace: Path
    directory: RunDirectory
    cores_by_role: dict[str, list[int]]  # Empty or missing for servers that have no cores of their own.
    shard_count: int
    viewer_host_count: int
    is_coordinator: bool = True  # This runner forms the groups, prepares titles and revokes accounts.
    title_slice: slice = field(default_factory=lambda: slice(None))  # Its part of the titles to save and read back.
    poll_interval_factor: float = 1  # Above 1 if many runners poll the head-ends.
    first_headend_index: int = 0  # The head-end that this runner polls first. Many runners would saturate one.
    hosts: list[Host] = field(default_factory=list)
    servers: list[Server] = field(default_factory=list)

    def add_hosts(self, plans: list[HostPlan]) -> list[Host]:
        hosts = self.network.add_hosts(plans)
        self.hosts += hosts
        return hosts

    def add_servers(self, plans: list[HostPlan]) -> list[Server]:
        servers = [
            Server(name, host, index, self.workspace, self.directory.logs)
            for plan, host in zip(plans, self.add_hosts(plans))
            for index, name in enumerate(plan.server_names)
        ]
        for server in servers:
            server.cores = self.cores_by_role.get(server.host.role, [])
        self.servers += servers
        return servers


def print_progress(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


@contextmanager
def time_phase(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print_progress(f"{name}: {time.monotonic() - start_time:.1f} s")


def save_report(report: dict[str, Any], summary: str, directory: RunDirectory, report_path: Path) -> None:
    report_path.write_text(json.dumps(report, indent=2) + "\n")
    shutil.copy(directory.time_series, report_path.with_suffix(".series.csv"))
    shutil.copy(directory.plot, report_path.with_suffix(".plot.svg"))
    if not report["passed"]:
        print_progress(summary)


def run_on_testbed(
    scenario: Scenario,
    options: RunOptions,
    report_path: Path,
    create_run: Callable[[Testbed], Coroutine[Any, Any, Observations]],
) -> dict[str, Any]:
    """Writes the report to `report_path`, and the time series and the plot beside it."""
    with ExitStack() as stack:
        network = stack.enter_context(create_network())
        workspace = stack.enter_context(create_workspace(options.data_directory))
        # Stands for etcd's own disk. On the nodes' disk, a large ingest delays its fsync for many seconds.
        stack.enter_context(mount_tmpfs(workspace / "metadata"))
        directory = RunDirectory(options.output_directory or workspace / "output")
        for path in (directory.logs, directory.histories):
            path.mkdir(parents=True)
        directory.scenario.write_text(json.dumps(scenario.document))
        cores_by_role = {
            role: stack.enter_context(reserve_cores(f"{role}_cores", count))
            for role, count in (("node", scenario.cluster.node_cores), ("gateway", scenario.cluster.gateway_cores))
        }
        shard_count = choose_shard_count(scenario, len(os.sched_getaffinity(0)))
        testbed = Testbed(scenario, options, network, workspace, directory, cores_by_role, shard_count, shard_count)
        try:
            with time_phase("setup"):
                run = create_run(testbed)
            directory.observations.write_text(json.dumps(vars(asyncio.run(run))))
        finally:
            kill_servers(testbed.servers)
        with time_phase("check"):
            report, summary = check_run(directory)
        save_report(report, summary, directory, report_path)
        with time_phase("cleanup"):
            stack.close()
    return report
