"""The network, directories and processes of one run, from an empty machine to the report and back."""

import asyncio
import json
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
from tools.scenario.network import Network, create_network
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
    node_cores: list[int]  # Empty if the nodes have no cores of their own.
    servers: list[Server] = field(default_factory=list)

    def add_servers(self, subnet: str, role: str, count: int, link_mbit: float = 0) -> list[Server]:
        hosts = self.network.add_hosts(subnet, (f"{role}-{index}" for index in range(count)), link_mbit)
        parent = self.workspace / ("metadata" if subnet == "metadata" else "data")
        servers = [Server(host, self.workspace, parent / host.name, self.directory.logs) for host in hosts]
        self.servers += servers
        return servers


def print_progress(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


@contextmanager
def time_phase(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print_progress(f"{name}: {time.monotonic() - start_time:.1f} s")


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
        node_cores = stack.enter_context(reserve_cores(scenario.cluster.node_cores))
        testbed = Testbed(scenario, options, network, workspace, directory, node_cores)
        try:
            with time_phase("setup"):
                run = create_run(testbed)
            directory.observations.write_text(json.dumps(vars(asyncio.run(run))))
        finally:
            kill_servers(testbed.servers)
        with time_phase("check"):
            report, summary = check_run(directory)
        report_path.write_text(json.dumps(report, indent=2) + "\n")
        shutil.copy(directory.time_series, report_path.with_suffix(".series.csv"))
        shutil.copy(directory.plot, report_path.with_suffix(".plot.svg"))
        if not report["passed"]:
            print_progress(summary)
        with time_phase("cleanup"):
            stack.close()
    return report
