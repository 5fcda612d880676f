"""One machine's part of a scenario. The machines share only their clocks and what the head-ends report."""

import asyncio
import fcntl
import gzip
import json
import math
import os
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from tools.checker.run_directory import RunDirectory
from tools.scenario.configuration import RunOptions
from tools.scenario.machines.assignment import Machine, assign_machines, count_shards
from tools.scenario.machines.machine_network import MachineNetwork, configure_machine, find_own_machine
from tools.scenario.machines.machine_record import RECORD_NAME, MachineRecord, RunParameters, save_record
from tools.scenario.run_record import LibraryRecord
from tools.scenario.scenario_run import ScenarioRun
from tools.scenario.server import kill_servers, list_local
from tools.scenario.testbed import Testbed, print_progress, time_phase
from tools.scenario.workspace import remove_workspace
from tools.scenario_file import ClusterShape, ScenarioError, parse_scenario

# Machines other than the coordinator poll the head-ends less often once there are more than this many.
MAX_FULL_RATE_POLLER_COUNT = 20
MAX_FULL_RATE_NODE_COUNT = 250  # They also do above this many nodes, because the status lists each one.
SNAPSHOT_WAIT_S = 5  # The pause halfway through the ingest, in which the nodes' machines save their snapshots.
READ_BACK_MARGIN_S = 1  # The read-back must end this long before the servers do.


class MachineRun(ScenarioRun):
    def __init__(self, testbed: Testbed, parameters: RunParameters, machine: Machine) -> None:
        super().__init__(testbed)
        self._parameters = parameters
        self._machine = machine
        self._end_unix_s = parameters.start_unix_s + testbed.scenario.duration_s + parameters.read_back_s

    async def run_part(self) -> MachineRecord:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(64))
        start_unix_s = self._parameters.start_unix_s
        join_s = max(0.0, time.time() - start_unix_s)
        if join_s:
            await self._rejoin_run(join_s)
        else:
            await self._prepare_part()
        await self._run_timeline(start_unix_s)
        library = await self._read_back_library() if self._machine.shard_indexes else None
        if self._machine.host.server_names:
            await asyncio.sleep(self._end_unix_s - time.time())
        self._record_crashes()
        return MachineRecord(
            self._parameters, self._machine.address, join_s, self._ledger.entries, self._record, library
        )

    async def _prepare_part(self) -> None:
        timeout_s = self._parameters.start_unix_s - time.time()
        with time_phase("start"):
            await self._cluster.start_servers(timeout_s)
        if self._machine.shard_indexes:
            await self._save_library()
        elif list_local(await self._cluster.list_possible_targets(self._stale_targets)) and self._stale_targets:
            await self._save_snapshots()
        await self._load.prepare_viewers("play", *self._cluster.gateway_flags)
        spare_s = self._parameters.start_unix_s - time.time()
        if spare_s < 0:
            raise ScenarioError(f"the preparation ended {-spare_s:.1f} s after --start-time; choose a later one")
        print_progress(f"ready {spare_s:.1f} s before the start")

    async def _rejoin_run(self, join_s: float) -> None:
        if self._machine.shard_indexes or join_s >= self._scenario.duration_s:
            raise ScenarioError(
                f"--start-time was {join_s:.1f} s ago; only a machine with servers can join, and only before"
                f" duration_s={self._scenario.duration_s:g}"
            )
        print_progress(f"joining at {join_s:.1f} s")
        for server in self._cluster.servers:
            server.start_process()
        await self._cluster.refresh_status(self._cluster.headends)

    async def _save_snapshots(self) -> None:
        await self._wait_for_titles(self._scenario.title_count // 2)
        await (asyncio.sleep(SNAPSHOT_WAIT_S) if self._machine.shard_indexes else super()._save_snapshots())

    async def _read_back_library(self) -> LibraryRecord | None:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._read_back(), self._end_unix_s - READ_BACK_MARGIN_S - time.time())
            return self._library.record
        return None


@contextmanager
def open_workspace(path: Path) -> Iterator[Path]:
    """Keeps the servers' data if a signal ends the runner, as a power loss does, so that the machine can rejoin."""
    (path / "data").mkdir(parents=True, exist_ok=True)
    with (path / "lock").open("w") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ScenarioError(f"another runner uses {path}; stop it first") from error
        shutil.rmtree(path / "configuration", ignore_errors=True)
        try:
            yield path
        except Exception:
            remove_workspace(path)
            raise
        remove_workspace(path)


def choose_cores(shape: ClusterShape) -> dict[str, list[int]]:
    """Divides `node_cores` and `gateway_cores` among their machines."""
    cores = sorted(os.sched_getaffinity(0))
    return {
        "node": cores[: math.ceil(shape.node_cores / shape.holder_host_count)],
        "gateway": cores[: math.ceil(shape.gateway_cores / max(1, shape.gateways))],
    }


def compute_poll_interval_factor(machine_count: int, shape: ClusterShape) -> float:
    return max(1, machine_count / MAX_FULL_RATE_POLLER_COUNT) * max(1, shape.slot_count / MAX_FULL_RATE_NODE_COUNT)


def compress_histories(directory: Path) -> None:
    for path in list(directory.glob("*.log")):
        with path.open("rb") as source, gzip.open(f"{path}.gz", "wb", compresslevel=3) as target:
            shutil.copyfileobj(source, target)
        path.unlink()


def run_machine(parameters: RunParameters, options: RunOptions, output_directory: Path) -> None:
    """Writes the machine's logs, histories and record to a subdirectory of `output_directory`."""
    scenario = parse_scenario(parameters.scenario)
    machines = assign_machines(scenario, parameters.addresses)
    machine, device = find_own_machine(machines)
    print_progress(f"this machine is {machine}")
    directory = RunDirectory(output_directory / machine.host.name)
    if (directory.path / RECORD_NAME).exists():
        raise ScenarioError(f"{directory.path} has the results of a run; choose another --output")
    viewer_machines = [other for other in machines if other.shard_indexes]
    network = MachineNetwork(machines, machine, device, parameters.shapes_links)
    workspace_name = f"stripecast-machine-{parameters.start_unix_s:.0f}-{machine.host.name}"
    with open_workspace(options.data_directory.resolve() / workspace_name) as workspace, configure_machine(network):
        for path in (directory.logs, directory.histories):
            path.mkdir(parents=True, exist_ok=True)
        directory.scenario.write_text(json.dumps(scenario.document))
        is_coordinator = machine == viewer_machines[0]
        title_slice = slice(0)
        if machine.shard_indexes:
            title_slice = slice(viewer_machines.index(machine), None, len(viewer_machines))
        testbed = Testbed(
            scenario,
            options,
            network,
            workspace,
            directory,
            cores_by_role=choose_cores(scenario.cluster),
            shard_count=count_shards(machines),
            viewer_host_count=len(viewer_machines),
            is_coordinator=is_coordinator,
            title_slice=title_slice,
            poll_interval_factor=1 if is_coordinator else compute_poll_interval_factor(len(machines), scenario.cluster),
            first_headend_index=0 if is_coordinator else machines.index(machine),
        )
        try:
            record = asyncio.run(MachineRun(testbed, parameters, machine).run_part())
        finally:
            kill_servers(testbed.servers)
        compress_histories(directory.histories)
        save_record(record, directory.path)
