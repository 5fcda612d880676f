"""The servers of a scenario, and which of them a target names."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from tools.scenario.configuration import Configurator
from tools.scenario.control_group import ControlGroup
from tools.scenario.http_client import HttpClient
from tools.scenario.layout import plan_server_hosts
from tools.scenario.processes import read_log_tail, run_command, wait_until
from tools.scenario.server import Server, list_local
from tools.scenario.testbed import Testbed
from tools.scenario.timeline import Slot
from tools.scenario_file import ScenarioError

Status = dict[str, Any]


class Cluster:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._shape = testbed.scenario.cluster
        self.servers = testbed.add_servers(plan_server_hosts(self._shape))
        self.members, self.headends, self.nodes, self.gateways = (
            [server for server in self.servers if server.host.role == role]
            for role in ("etcd", "headend", "node", "gateway")
        )
        self.status: Status = {"nodes": [], "groups": []}  # The latest answer of any head-end, like `holders`.
        self.holders: dict[Slot, Server] = {}
        self.node_control_group = ControlGroup(testbed.workspace, "nodes")
        self._servers_by_name = {server.name: server for server in self.servers}
        self._initial_spares = self.nodes[self._shape.slot_count :]
        self._leader = self.headends[0]
        first_index = testbed.first_headend_index % len(self.headends)
        self.polled_headends = self.headends[first_index:] + self.headends[:first_index]

        configurator = Configurator(self._shape, testbed.options, testbed.workspace / "configuration")
        self.http = HttpClient(configurator.token_file.read_text(), configurator.ca_file)
        self.client_flags = configurator.list_client_flags(self.headends)
        has_http_players = testbed.scenario.http_player_fraction > 0
        self.gateway_flags = configurator.list_gateway_flags(self.gateways) if has_http_players else []
        for member in list_local(self.members):
            member.command = configurator.configure_etcd(member, self.members)
        for headend in list_local(self.headends):
            headend.command = configurator.configure_headend(headend, self.members)
        runtime_directory = testbed.workspace / "metadata" / "runtime"  # On a tmpfs, as /run is.
        runtime_directory.mkdir(parents=True, exist_ok=True)
        for node in list_local(self.nodes):
            node.command = configurator.configure_node(node, self.nodes, self.headends, runtime_directory)
        for gateway in list_local(self.gateways):
            gateway.command = configurator.configure_gateway(gateway, self.headends)
        self._limit_servers()

    async def start_servers(self, timeout_s: float) -> None:
        """Returns when every group admits viewers. The spares start after the groups are formed without them."""
        wait = partial(self._wait_until, time.monotonic() + timeout_s)

        async def form_groups() -> bool:
            body = {"count": self._shape.groups}
            return bool(await self.http.send_request(self.headends[0], "/v1/groups", body, 30))

        async def check_gateways() -> bool:
            return all(await asyncio.gather(*map(self.http.is_listening, self.gateways)))

        for server in self.members + self.headends + self.nodes[: self._shape.slot_count]:
            server.start_process()
        if self._testbed.is_coordinator:
            await wait(partial(self._has_nodes, self._shape.slot_count), "every node has registered")
            await wait(form_groups, "the groups are formed")
        await wait(partial(self._check_status, self._is_ready), "every group admits viewers")
        for server in self._initial_spares + self.gateways:
            server.start_process()
        if self._testbed.is_coordinator:
            await wait(partial(self._has_nodes, len(self.nodes)), "every spare has registered")
            await wait(check_gateways, "every gateway listens")

    async def refresh_status(self, headends: list[Server]) -> bool:
        """Returns False if none of `headends` answers with current metadata."""
        for headend in headends:
            status = json.loads(await self.http.send_request(headend, "/v1/status") or "{}")
            if status.get("is_metadata_available"):
                self.status = status
                for node in status["nodes"]:
                    if node["slot"] is not None:
                        self.holders[node["group"], node["slot"]] = self._servers_by_name[node["name"]]
                for group in status["groups"][:1]:
                    self._leader = self._servers_by_name.get(group["owner"], self._leader)
                return True
        return False

    def run_cli(self, *arguments: str) -> str:
        return run_command([self._testbed.options.program_directory / "stripecast", *self.client_flags, *arguments])

    def list_title_names(self) -> list[str]:
        return [title["name"] for title in json.loads(self.run_cli("titles", "--json"))]

    async def resolve_target(self, target: str) -> list[Server]:
        role, _, selector = target.partition(":")
        if role == "all":
            return self.servers
        if role == "node":
            return [self.holders[slot] for slot in self._shape.list_slots(selector) if slot in self.holders]
        if role == "host":
            host = list(dict.fromkeys(node.host for node in self.nodes))[int(selector)]
            return [node for node in self.nodes if node.host == host]
        if selector == "leader":
            return [self._leader] if role == "headend" else await self._find_etcd_leader()
        servers_by_role = {"spare": self._initial_spares, "gateway": self.gateways}
        servers = (servers_by_role | {"headend": self.headends, "metadata": self.members})[role]
        return servers if selector == "all" else [servers[int(selector)]]

    async def list_possible_targets(self, targets: set[str]) -> set[Server]:
        """Returns the servers that `targets` name now, and those that a change of leader or a spare may add."""
        servers = set(self._initial_spares)
        for target in targets:
            servers.update(await self.resolve_target(target.replace("leader", "all")))
        return servers

    def _limit_servers(self) -> None:
        scenario = self._testbed.scenario
        for node in list_local(self.nodes):
            node.shared_control_group = self.node_control_group
            if any(event.action == "limit_cpu" for event in scenario.events):
                self.node_control_group.set_cpu_limit(None)
            if self._shape.disk_mib_s:
                node.set_disk_limit(self._shape.disk_mib_s)
            if self._shape.disk_iops:
                node.control_group.set_read_iops_limit(self._shape.disk_iops)
            if self._shape.cache_mib:
                node.control_group.set_memory_limit(self._shape.cache_mib)
        for server in list_local(self.servers):
            role = server.host.role
            if role != "etcd" and f"{role}_heap_growth_mib" in scenario.expectation.maximums:
                server.preload_heap_probe(self._testbed.options.program_directory)

    async def _find_etcd_leader(self) -> list[Server]:
        """Returns an empty list while there is none."""
        metrics = await asyncio.gather(*map(self.http.fetch_metrics, self.members))
        return [member for member, values in zip(self.members, metrics) if values.get("etcd_server_is_leader")][:1]

    def _is_ready(self, status: Status) -> bool:
        ready_groups = [group for group in status["groups"] if group["is_admitting"] and group["redundancy"] == "full"]
        return len(ready_groups) == self._shape.groups

    async def _has_nodes(self, count: int) -> bool:
        return await self._check_status(lambda status: len(status["nodes"]) == count)

    async def _check_status(self, condition: Callable[[Status], bool]) -> bool:
        """Returns whether the status of every head-end meets `condition`. Only the coordinator asks more than one."""
        for headend in self.headends if self._testbed.is_coordinator else self.polled_headends[:1]:
            if not (await self.refresh_status([headend]) and condition(self.status)):
                return False
        return True

    async def _wait_until(self, deadline: float, condition: Callable[[], Awaitable[bool]], description: str) -> None:
        async def check_condition() -> bool:
            for server in filter(Server.has_crashed, self.servers):
                raise ScenarioError(f"{server.name} exited during startup:\n{read_log_tail(server.log_path)}")
            return await condition()

        interval_s = 0.1 * self._testbed.poll_interval_factor
        await wait_until(check_condition, description, round(deadline - time.monotonic()), interval_s)
