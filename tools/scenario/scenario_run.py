"""The phases of a scenario on a Stripecast cluster."""

import asyncio
import math
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from tools.checker.observations import Observations
from tools.scenario.cluster import Cluster
from tools.scenario.cluster_sampler import ClusterSampler
from tools.scenario.cpu_limits import CpuLimiter
from tools.scenario.disk_faults import save_snapshot
from tools.scenario.fault_injector import FaultInjector
from tools.scenario.fault_ledger import FaultLedger
from tools.scenario.load_tool import VIEWER_STARTUP_S, LoadTool
from tools.scenario.processes import read_log_tail, wait_until
from tools.scenario.revocation_check import RevocationCheck
from tools.scenario.rolling_restart import restart_machines
from tools.scenario.run_record import ServerRecord, build_observations
from tools.scenario.sampler import Sampler
from tools.scenario.scenario_library import ScenarioLibrary
from tools.scenario.server import Server, kill_servers, list_local
from tools.scenario.testbed import Testbed, print_progress, time_phase
from tools.scenario.timeline import GatewayAnswer, RunEnd, StatusAnswer
from tools.scenario_file import Event

# Sampling and scraping share one core with the events, which must start on time in a cluster of any size.
MAX_SAMPLED_NODES_PER_S = 250
MAX_SCRAPE_BATCH_SIZE = 32
MIN_SCRAPE_BATCH_COUNT = 4
RESOURCE_SAMPLE_INTERVAL_S = 60
OUTAGE_POLL_INTERVAL_S = 0.1
STARTUP_TIMEOUT_S = 180
INGEST_TIMEOUT_S = 3600


class ScenarioRun:
    """Follows the whole timeline, and acts on those hosts of `testbed` that are local."""

    def __init__(self, testbed: Testbed) -> None:
        scenario = self._scenario = testbed.scenario
        self._testbed = testbed
        self._record = ServerRecord()
        self._cluster = Cluster(testbed)
        self._load = LoadTool(testbed, self._cluster.client_flags)
        self._library = ScenarioLibrary(testbed, self._cluster, self._load)
        self._revocations = RevocationCheck(self._cluster, self._library.record)
        self._ledger = FaultLedger(scenario.cluster)
        self._injector = FaultInjector(testbed, self._ledger.add_entry, self._get_time)
        self._cpu_limiter = CpuLimiter(self._cluster.node_control_group, self._record.samples)
        self._sampler = Sampler(testbed, self._record, self._get_time)
        self._cluster_sampler = ClusterSampler(self._cluster, self._record, scenario.measure_from_s, self._get_time)
        self._stale_targets = {event.target for event in scenario.events if event.disk == "stale"}
        self._start_time = 0.0

    async def run_phases(self) -> Observations:
        """For a testbed whose hosts are all local."""
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(64))
        with time_phase("start"):
            await asyncio.gather(self._cluster.start_servers(STARTUP_TIMEOUT_S), self._load.write_checksums())
        await self._save_library()
        with time_phase("prepare viewers"):
            await self._load.prepare_viewers("play", *self._cluster.gateway_flags)
        await self._run_timeline(time.time() + VIEWER_STARTUP_S)
        await self._read_back()
        self._record_crashes()
        shape, uses_tls = self._scenario.cluster, self._testbed.options.uses_tls
        return build_observations(shape, uses_tls, self._ledger.entries, [self._record], self._library.record)

    def _get_time(self) -> float:
        return time.monotonic() - self._start_time

    def _list_reachable(self, servers: list[Server]) -> list[Server]:
        unreachable_names = self._ledger.list_unreachable_servers()
        return [server for server in servers if server.name not in unreachable_names]

    async def _save_library(self) -> None:
        """Saves the snapshots for stale disks halfway, so that a stale node lacks half of the library."""
        with time_phase("ingest"):
            if self._stale_targets:
                await self._library.ingest_initial_titles(self._scenario.title_count // 2)
                await self._save_snapshots()
            await self._library.ingest_initial_titles(self._scenario.title_count)
        if not self._testbed.is_coordinator:
            return
        if any(event.action == "revoke" for event in self._scenario.events):
            await self._revocations.find_title()
        if self._scenario.prepared_viewer_count or self._scenario.replica_count > 1:
            with time_phase("prepare titles"):
                await self._wait_for_titles(self._scenario.title_count)
                await self._library.prepare_titles()

    async def _wait_for_titles(self, title_count: int) -> None:
        """Returns when the catalog has `title_count` titles, which other runners may still be saving."""

        async def has_titles() -> bool:
            return len(await asyncio.to_thread(self._cluster.list_title_names)) >= title_count

        await wait_until(has_titles, f"{title_count} titles are saved", INGEST_TIMEOUT_S, interval_s=1)

    async def _read_back(self) -> None:
        for node in list_local(self._cluster.nodes) if self._scenario.cluster.disk_iops else []:
            node.control_group.set_read_iops_limit(0)  # Reading every unit would take minutes.
        with time_phase("read-back"):
            await self._library.read_back_titles()
            await self._revocations.check_revocations()

    async def _save_snapshots(self) -> None:
        for server in list_local(await self._cluster.list_possible_targets(self._stale_targets)):
            server.send_signal(signal.SIGSTOP)
            save_snapshot(server)
            server.send_signal(signal.SIGCONT)

    async def _run_timeline(self, start_unix_s: float) -> None:
        """Skips the events that are past. Ends with the servers running that the read-back needs."""
        self._start_time = time.monotonic() + start_unix_s - time.time()
        first_s = max(0.0, self._get_time())
        self._record_status(0)
        with time_phase("viewers"):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._load.run_viewers(start_unix_s))
                event_tasks = [
                    (event, tasks.create_task(self._run_event(str(index), event)))
                    for index, event in enumerate(self._scenario.events)
                    if event.at_s >= first_s
                ]
                polls = (self._poll_status(), self._poll_gateways(), self._poll_resource_use())
                endless_tasks = [tasks.create_task(poll) for poll in polls]
                await self._sample_until_end(tasks, math.ceil(first_s))
                for task in endless_tasks:
                    task.cancel()
                await self._record_final_state()
                for task in (task for event, task in event_tasks if event.for_s):
                    task.cancel()
        self._restart_servers_for_read_back()

    async def _sample_until_end(self, tasks: asyncio.TaskGroup, first_second: int) -> None:
        """After each sample, starts to scrape the next batch of nodes."""
        nodes, duration_s = list_local(self._cluster.nodes), self._scenario.duration_s
        interval_s = max(1, math.ceil(len(nodes) / MAX_SAMPLED_NODES_PER_S))
        batch_count = max(MIN_SCRAPE_BATCH_COUNT, math.ceil(len(nodes) / MAX_SCRAPE_BATCH_SIZE))
        for index, sample_time in enumerate([*range(first_second, math.ceil(duration_s), interval_s), duration_s]):
            await asyncio.sleep(sample_time - self._get_time())
            self._sampler.sample_counters()
            self._record_crashes()
            batch = nodes[index % batch_count :: batch_count]
            tasks.create_task(self._cluster_sampler.scrape_nodes(self._list_reachable(batch)))

    async def _run_event(self, event_id: str, event: Event) -> None:
        await asyncio.sleep(event.at_s - self._get_time())
        print_progress(f"  {self._get_time():6.1f} s: {event.action} {event.target}")
        if event.target:
            await self._injector.apply_event(event_id, event, await self._cluster.resolve_target(event.target))
        elif event.action == "congest":
            await self._load.congest_paths(event)
        elif event.action == "limit_cpu" and list_local(self._cluster.nodes):
            await self._cpu_limiter.apply_event(event)
        elif event.action == "ingest":
            await self._library.ingest_further_titles(event.titles)
        elif event.action == "revoke" and self._testbed.is_coordinator:
            await self._revocations.revoke_accounts(event)
        elif event.action == "rolling_restart":
            await restart_machines(self._testbed, self._cluster, event.down_s, self._get_time)

    def _record_status(self, request_time: float) -> None:
        holders = {slot: server.name for slot, server in self._cluster.holders.items()}
        new_holders = [(*slot, name) for slot, name in holders.items() if self._ledger.holders.get(slot) != name]
        active_names = {node["name"] for node in self._cluster.status["nodes"] if node["state"] == "active"}
        self._ledger.add_entry(StatusAnswer(request_time, new_holders, sorted(set(holders.values()) - active_names)))

    async def _refresh_status(self) -> None:
        request_time = self._get_time()
        if await self._cluster.refresh_status(self._list_reachable(self._cluster.polled_headends)):
            self._record_status(request_time)

    async def _poll_status(self) -> None:
        await asyncio.sleep(-self._get_time())
        while True:
            await self._refresh_status()
            interval_s = 1 if self._ledger.headend_outage.start_time is None else OUTAGE_POLL_INTERVAL_S
            await asyncio.sleep(interval_s * self._testbed.poll_interval_factor)

    async def _poll_gateways(self) -> None:
        while True:
            await asyncio.sleep(OUTAGE_POLL_INTERVAL_S * self._testbed.poll_interval_factor)
            if self._ledger.gateway_outage.start_time is not None:
                request_time, gateways = self._get_time(), self._list_reachable(self._cluster.gateways)
                if any(await asyncio.gather(*map(self._cluster.http.is_listening, gateways))):
                    self._ledger.add_entry(GatewayAnswer(request_time))

    async def _poll_resource_use(self) -> None:
        await asyncio.sleep(-self._get_time())
        while True:
            await self._cluster_sampler.sample_disk_use()
            await self._cluster_sampler.sample_etcd_heap(self._list_reachable(self._cluster.members))
            await asyncio.sleep(RESOURCE_SAMPLE_INTERVAL_S)

    def _record_crashes(self) -> None:
        for server in filter(Server.has_crashed, self._cluster.servers):
            print_progress(f"  {self._get_time():6.1f} s: {server.name} CRASHED:\n{read_log_tail(server.log_path)}")
            self._record.crashed_servers.append(server.name)
            kill_servers([server])

    async def _record_final_state(self) -> None:
        await self._refresh_status()
        await self._cluster_sampler.scrape_nodes(self._list_reachable(self._cluster.nodes))
        full_groups = [group["group"] for group in self._cluster.status["groups"] if group["redundancy"] == "full"]
        self._ledger.add_entry(RunEnd(self._get_time(), full_groups))
        self._sampler.compute_figures()
        self._cluster_sampler.compute_figures()

    def _restart_servers_for_read_back(self) -> None:
        """A read needs the control plane, and the nodes of groups in which more than `parity_count` are dead."""
        dead_names = self._ledger.list_killed_servers() | set(self._record.crashed_servers)
        holders = self._cluster.holders.items()
        dead_holders = {slot: node for slot, node in holders if node.name in dead_names and not node.process}
        dead_counts = Counter(group for group, _ in dead_holders)
        parity_count = self._scenario.cluster.parity_count
        needed_nodes = [node for (group, _), node in dead_holders.items() if dead_counts[group] > parity_count]
        self._injector.start_servers(self._cluster.members + self._cluster.headends + needed_nodes)
