"""Applies a scenario's faults to the local servers, and reports them for all servers."""

import asyncio
import random
import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager

from tools.scenario.disk_faults import corrupt_units, evict_page_cache, fail_layer_files, replace_disk
from tools.scenario.server import Server, kill_servers, list_local
from tools.scenario.testbed import Testbed
from tools.scenario.timeline import Entry, FaultEnd, FaultStart, ServerStart
from tools.scenario_file import Event

UNIT_DURATION_S = 2
LINK_ACTIONS = ("partition", "throttle")


class FaultInjector:
    def __init__(self, testbed: Testbed, add_entry: Callable[[Entry], None], get_time: Callable[[], float]) -> None:
        self._testbed = testbed
        self._add_entry = add_entry
        self._get_time = get_time
        self._generator = random.Random(testbed.scenario.seed)
        self._mean_unit_bytes = testbed.scenario.mean_bitrate_mbit * 1e6 / 8 * UNIT_DURATION_S
        # The pauses and limits in effect. Where they overlap, the strictest applies.
        self._limits: list[tuple[Server, Event]] = []

    async def apply_event(self, event_id: str, event: Event, servers: list[Server]) -> None:
        """Returns when a fault with `for_s` has been undone; cancellation undoes it too.

        A fault of a link affects every server that shares it with one of `servers`.
        """
        if event.action in LINK_ACTIONS:
            hosts = {server.host for server in servers}
            servers = [server for server in self._testbed.servers if server.host in hosts]
        kills_process = event.action in ("kill", "restart")
        blocks_requests = kills_process or event.action in ("pause", "partition")
        destroys_data = event.action in ("corrupt", "fail_files") or event.disk != "keep"
        now, local_servers = self._get_time(), list_local(servers)
        if kills_process:
            kill_servers(servers)
        for server in servers:
            self._add_entry(
                FaultStart(now, server.name, event_id, blocks_requests, kills_process, destroys_data, event.peers)
            )
        if event.action == "corrupt":
            for server in local_servers:
                await asyncio.to_thread(corrupt_units, server, event.fraction, self._mean_unit_bytes, self._generator)
        elif event.action == "fail_files":
            await asyncio.gather(*(asyncio.to_thread(fail_layer_files, server) for server in local_servers))
        elif event.action == "restart":
            if event.disk != "keep":
                await asyncio.gather(*(asyncio.to_thread(replace_disk, server, event.disk) for server in local_servers))
            self.start_servers(servers)
        elif event.for_s:
            await self._apply_temporary_fault(local_servers, event)
            for server in servers:
                self._add_entry(FaultEnd(self._get_time(), server.name, event_id))

    def start_servers(self, servers: list[Server]) -> None:
        for server in servers:
            server.start_process()
            self._add_entry(ServerStart(self._get_time(), server.name))

    async def _apply_temporary_fault(self, servers: list[Server], event: Event) -> None:
        end_time = self._get_time() + event.for_s
        with ExitStack() as stack:
            if event.action == "partition":
                hosts = list({server.host for server in servers})
                stack.enter_context(self._testbed.network.partition_hosts(hosts, event.peers, event.one_way))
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
            link_mbit = min((event.link_mbit for event in events), default=server.host.link_mbit)
            self._testbed.network.set_link_rate([server.host], link_mbit)
        else:
            normal_mib_s = self._testbed.scenario.cluster.disk_mib_s if server.host.role == "node" else 0
            server.set_disk_limit(min((event.disk_mib_s for event in events), default=normal_mib_s))
