"""The phases of a scenario on a Stripecast cluster."""

import asyncio
import math
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tools.checker.observations import Observations
from tools.scenario.cluster import Cluster
from tools.scenario.cpu_limits import CpuLimiter
from tools.scenario.disk_faults import save_snapshot
from tools.scenario.fault_injector import FaultInjector
from tools.scenario.fault_ledger import FaultLedger
from tools.scenario.load_tool import VIEWER_STARTUP_S, LoadTool
from tools.scenario.processes import read_log_tail
from tools.scenario.sampler import Sampler
from tools.scenario.server import Server, kill_servers, measure_disk_bytes
from tools.scenario.testbed import Testbed, print_progress, time_phase
from tools.scenario_file import Event, ScenarioError

# Sampling and scraping share one core with the events, which must start on time in a cluster of any size.
MAX_SAMPLED_NODES_PER_S = 250
MAX_SCRAPE_BATCH_SIZE = 32
MIN_SCRAPE_BATCH_COUNT = 4
RESOURCE_SAMPLE_INTERVAL_S = 60
# The time that restarted servers get before a title that does not read back counts as lost.
RECOVERY_TIMEOUT_S = 30


class ScenarioRun:
    def __init__(self, testbed: Testbed) -> None:
        scenario, network = testbed.scenario, testbed.network
        self._scenario = scenario
        self._observations = Observations(tls=testbed.options.uses_tls, failed_ingests=0)
        self._cluster = Cluster(testbed)
        self._load = LoadTool(testbed, self._cluster.client_flags)
        self._ledger = FaultLedger(self._cluster, self._observations)
        self._injector = FaultInjector(scenario, self._cluster, network, self._ledger, self._get_time)
        self._cpu_limiter = CpuLimiter(self._cluster.node_control_group, self._observations)
        self._sampler = Sampler(self._cluster, self._observations, scenario.measure_from_s, self._get_time)
        self._start_time = 0.0
        self._next_title = 0
        self._saved_title_bytes: dict[int, int] = {}

    async def run_phases(self) -> Observations:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(64))
        with time_phase("start"):
            await asyncio.gather(self._cluster.start_servers(), self._load.write_checksums())
        with time_phase("ingest"):
            await self._ingest_library()
        if self._scenario.prepared_viewer_count:
            with time_phase("prepare titles"):
                await asyncio.to_thread(self._cluster.prepare_titles, self._scenario.prepared_viewer_count)
        with time_phase("prepare viewers"):
            await self._load.prepare_viewers()
        with time_phase("viewers"):
            await self._run_viewers_and_events()
        with time_phase("read-back"):
            await self._read_back_titles()
        return self._observations

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    async def _ingest_titles(self, count: int) -> list[str]:
        """Returns the errors."""
        titles = range(self._next_title, self._next_title + count)
        self._next_title += count
        outcomes = await self._load.transfer_titles("ingest", titles)
        self._saved_title_bytes |= {outcome.title: outcome.byte_count for outcome in outcomes if not outcome.error}
        return [outcome.error for outcome in outcomes if outcome.error]

    async def _ingest_library(self) -> None:
        """Saves the snapshots for stale disks halfway, so that a stale node lacks half of the library."""
        errors = []
        if stale_targets := {event.target for event in self._scenario.events if event.disk == "stale"}:
            errors += await self._ingest_titles(self._scenario.title_count // 2)
            for server in await self._cluster.list_possible_targets(stale_targets):
                server.send_signal(signal.SIGSTOP)
                save_snapshot(server)
                server.send_signal(signal.SIGCONT)
        errors += await self._ingest_titles(self._scenario.title_count - self._next_title)
        if errors:
            raise ScenarioError(f"cannot ingest {len(errors)} titles of the library: {errors[0]}")

    async def _run_viewers_and_events(self) -> None:
        self._start_time = time.monotonic() + VIEWER_STARTUP_S
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._load.run_viewers())
            event_tasks = [(event, tasks.create_task(self._run_event(event))) for event in self._scenario.events]
            endless_tasks = [tasks.create_task(self._poll_status()), tasks.create_task(self._poll_resource_use())]
            await self._sample_until_end(tasks)
            await self._record_final_state()
            for task in endless_tasks + [task for event, task in event_tasks if event.for_s]:
                task.cancel()

    async def _sample_until_end(self, tasks: asyncio.TaskGroup) -> None:
        """After each sample, starts to scrape the next batch of nodes."""
        nodes, duration_s = self._cluster.nodes, self._scenario.duration_s
        interval_s = math.ceil(len(nodes) / MAX_SAMPLED_NODES_PER_S)
        batch_count = max(MIN_SCRAPE_BATCH_COUNT, math.ceil(len(nodes) / MAX_SCRAPE_BATCH_SIZE))
        for index, sample_time in enumerate([*range(0, math.ceil(duration_s), interval_s), duration_s]):
            await asyncio.sleep(sample_time - self._get_time())
            self._sampler.sample_counters()
            self._record_crashes()
            batch = nodes[index % batch_count :: batch_count]
            tasks.create_task(self._sampler.scrape_nodes(self._ledger.list_reachable(batch)))

    async def _run_event(self, event: Event) -> None:
        await asyncio.sleep(event.at_s - self._get_time())
        print_progress(f"  {self._get_time():6.1f} s: {event.action} {event.target}")
        if event.target:
            await self._injector.apply_event(event)
        elif event.action == "congest":
            await self._load.congest_paths(event)
        elif event.action == "limit_cpu":
            await self._cpu_limiter.apply_event(event)
        for error in await self._ingest_titles(event.titles):
            print_progress(f"  ingest failed: {error}")
            self._observations.failed_ingests = (self._observations.failed_ingests or 0) + 1

    async def _refresh_status(self) -> None:
        request_time = self._get_time()
        if await self._cluster.refresh_status(self._ledger.list_reachable(self._cluster.headends)):
            self._ledger.record_status(request_time)

    async def _poll_status(self) -> None:
        while True:
            await self._refresh_status()
            await asyncio.sleep(1 if self._ledger.outage_start is None else 0.1)

    async def _poll_resource_use(self) -> None:
        while True:
            await self._sampler.sample_disk_use()
            await self._sampler.sample_etcd_heap(self._ledger.list_reachable(self._cluster.members))
            await asyncio.sleep(RESOURCE_SAMPLE_INTERVAL_S)

    def _record_crashes(self) -> None:
        for server in filter(Server.has_crashed, self._cluster.servers):
            print_progress(f"  {self._get_time():6.1f} s: {server.name} CRASHED:\n{read_log_tail(server.log_path)}")
            self._observations.crashed_servers.append(server.name)
            kill_servers([server])

    async def _record_final_state(self) -> None:
        scenario, observations = self._scenario, self._observations
        await self._refresh_status()
        await self._sampler.scrape_nodes(self._ledger.list_reachable(self._cluster.nodes))
        self._sampler.compute_figures(scenario.duration_s - scenario.measure_from_s)
        self._ledger.close_periods(self._get_time())
        full_groups = {group["group"] for group in self._cluster.status["groups"] if group["redundancy"] == "full"}
        reachable_nodes = set(self._ledger.list_reachable(self._cluster.nodes))
        full_groups -= {group for (group, _), node in self._cluster.holders.items() if node not in reachable_nodes}
        observations.degraded_groups_at_end = scenario.cluster.groups - len(full_groups)
        title_bytes = sum(self._saved_title_bytes.values())
        observations.storage_overhead = measure_disk_bytes(self._cluster.holders.values()) / title_bytes
        observations.replica_overhead = measure_disk_bytes(self._cluster.nodes, "replicas") / title_bytes

    async def _read_back_titles(self) -> None:
        """Restarts what a read needs: the control plane, and the nodes of groups that have more than one dead."""
        dead_holders = {slot: node for slot, node in self._cluster.holders.items() if not node.process}
        dead_counts = Counter(group for group, _ in dead_holders)
        needed_nodes = [node for (group, _), node in dead_holders.items() if dead_counts[group] > 1]
        for server in self._cluster.members + self._cluster.headends + needed_nodes:
            server.start_process()
        titles, deadline = list(self._saved_title_bytes), math.inf
        while titles and time.monotonic() < deadline:
            failures = [outcome for outcome in await self._load.transfer_titles("read-back", titles) if outcome.error]
            deadline = min(deadline, time.monotonic() + RECOVERY_TIMEOUT_S)
            self._observations.wrong_read_backs += sum(failure.has_wrong_content for failure in failures)
            excused_groups = self._ledger.list_groups_beyond_parity()
            titles = [
                failure.title for failure in failures if not failure.groups or set(failure.groups) - excused_groups
            ]
            if failures:
                print_progress(f"  {len(failures)} titles did not read back, the first because: {failures[0].error}")
                await asyncio.sleep(3 if titles else 0)
        self._observations.lost_titles = len(titles)
        self._record_crashes()
