"""Applies a scenario's faults to its servers."""

import asyncio
import random
import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from tools.scenario.cluster import Cluster
from tools.scenario.disk_faults import corrupt_units, evict_page_cache, fail_layer_files, replace_disk
from tools.scenario.fault_ledger import Fault, FaultLedger
from tools.scenario.network import Network, set_link_rate
from tools.scenario.server import Server, kill_servers
from tools.scenario_file import Event, Scenario

UNIT_DURATION_S = 2


class FaultInjector:
    def __init__(
        self, scenario: Scenario, cluster: Cluster, network: Network, ledger: FaultLedger, get_time: Callable[[], float]
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._ledger = ledger
        self._get_time = get_time
        self._generator = random.Random(scenario.seed)
        self._mean_unit_bytes = scenario.mean_bitrate_mbit * 1e6 / 8 * UNIT_DURATION_S
        self._kill_faults: list[Fault] = []
        # The pauses and limits in effect. Where they overlap, the strictest applies.
        self._limits: list[tuple[Server, Event]] = []

    async def apply_event(self, event: Event) -> None:
        """Returns when a fault with `for_s` has been undone; cancellation undoes it too."""
        servers = await self._cluster.resolve_target(event.target)
        faults = self._ledger.begin_faults(
            self._get_time(),
            servers,
            blocks_requests=event.action in ("kill", "restart", "pause", "partition"),
            destroys_data=event.action in ("corrupt", "fail_files") or event.disk != "keep",
        )
        if event.action == "corrupt":
            for server in servers:
                await asyncio.to_thread(corrupt_units, server, event.fraction, self._mean_unit_bytes, self._generator)
        elif event.action == "fail_files":
            await asyncio.gather(*(asyncio.to_thread(fail_layer_files, server) for server in servers))
        elif event.action in ("kill", "restart"):
            self._kill_faults += faults
            kill_servers(servers)
            if event.action == "restart":
                await self._restart_servers(servers, event.disk)
        else:
            await self._apply_temporary_fault(servers, event)
            self._end_faults(faults)

    async def _restart_servers(self, servers: list[Server], disk: str) -> None:
        if disk != "keep":
            await asyncio.gather(*(asyncio.to_thread(replace_disk, server, disk) for server in servers))
        for server in servers:
            server.start_process()
        self._end_faults([fault for fault in self._kill_faults if fault.server.process and fault.end_time is None])

    async def _apply_temporary_fault(self, servers: list[Server], event: Event) -> None:
        end_time = self._get_time() + event.for_s
        with ExitStack() as stack:
            if event.action == "partition":
                hosts = [server.host for server in servers]
                stack.enter_context(self._network.partition_hosts(hosts, event.peers, event.one_way))
            else:
                for server in servers:
                    stack.enter_context(self._limit_server(server, event))
            if event.action == "slow_disk":
                await asyncio.gather(*(asyncio.to_thread(evict_page_cache, server) for server in servers))
            await asyncio.sleep(end_time - self._get_time())

    @contextmanager
    def _limit_server(self, server: Server, event: Event) -> Iterator[None]:
        self._limits.append((server, event))
        try:
            self._enforce_limits(server, event.action)
            yield
        finally:
            self._limits.remove((server, event))
            self._enforce_limits(server, event.action)

    def _enforce_limits(self, server: Server, action: str) -> None:
        events = [event for target, event in self._limits if target == server and event.action == action]
        if action == "pause":
            server.send_signal(signal.SIGSTOP if events else signal.SIGCONT)
        elif action == "throttle":
            set_link_rate([server.host], min((event.link_mbit for event in events), default=server.host.link_mbit))
        else:
            normal_mib_s = self._cluster.shape.disk_mib_s if server in self._cluster.nodes else 0
            server.set_disk_limit(min((event.disk_mib_s for event in events), default=normal_mib_s))

    def _end_faults(self, faults: list[Fault]) -> None:
        for fault in faults:
            fault.end_time = self._get_time()
