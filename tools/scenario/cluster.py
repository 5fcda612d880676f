"""The servers of a scenario, and which of them a target names."""

import asyncio
import json
from collections.abc import Callable
from typing import Any

from tools.scenario.configuration import Configurator
from tools.scenario.control_group import ControlGroup
from tools.scenario.http_client import HttpClient
from tools.scenario.processes import Command, read_log_tail, run_command, wait_until
from tools.scenario.server import Server
from tools.scenario.testbed import Testbed
from tools.scenario_file import ScenarioError

Status = dict[str, Any]
# A group index and a slot index.
Slot = tuple[int, int]


class Cluster:
    def __init__(self, testbed: Testbed) -> None:
        shape = self.shape = testbed.scenario.cluster
        self.members = testbed.add_servers("metadata", "etcd", shape.metadata_members)
        self.headends = testbed.add_servers("headends", "headend", shape.headends)
        self.nodes = testbed.add_servers(
            "nodes", "node", shape.groups * shape.group_size + shape.spares, shape.link_mbit
        )
        self.servers = self.members + self.headends + self.nodes
        self.status: Status = {}  # The latest answer of any head-end, like `holders`.
        self.holders: dict[Slot, Server] = {}
        self._servers_by_name = {server.name: server for server in self.servers}
        self._initial_spares: list[Server] = []
        self._leader = self.headends[0]

        configurator = Configurator(shape, testbed.options, testbed.workspace / "configuration")
        self.http = HttpClient(configurator.token_file.read_text(), configurator.ca_file)
        self.client_flags = configurator.list_client_flags(self.headends)
        self._cli_path = testbed.options.program_directory / "stripecast"
        for member in self.members:
            member.command = configurator.configure_etcd(member, self.members)
        for headend in self.headends:
            headend.command = configurator.configure_headend(headend, self.members)
        self.node_control_group = ControlGroup(testbed.workspace, "nodes")
        if any(event.action == "limit_cpu" for event in testbed.scenario.events):
            self.node_control_group.set_cpu_limit(None)
        for node in self.nodes:
            node.command = configurator.configure_node(node, self.headends)
            node.shared_control_group = self.node_control_group
            if testbed.node_cores:
                node.command = ["taskset", "--cpu-list", ",".join(map(str, testbed.node_cores)), *node.command]
            if shape.disk_mib_s:
                node.set_disk_limit(shape.disk_mib_s)
            if shape.cache_mib:
                node.control_group.set_memory_limit(shape.cache_mib)
        for role, servers in (("node", self.nodes), ("headend", self.headends)):
            if f"{role}_heap_growth_mib" in testbed.scenario.expectation.maximums:
                for server in servers:
                    server.preload_heap_probe(testbed.options.program_directory)

    async def start_servers(self) -> None:
        """Returns when every group is formed and admits viewers."""

        async def form_groups() -> bool:
            return bool(await self.http.send_request(self.headends[0], "/v1/groups", {"count": self.shape.groups}, 30))

        for server in self.servers:
            server.start_process()
        await self._wait_for_status(lambda status: len(status["nodes"]) == len(self.nodes), "every node has registered")
        await wait_until(form_groups, "the groups are formed")
        await self._wait_for_status(self._is_ready, "every group admits viewers")
        holders = set(self.holders.values())
        self._initial_spares = [node for node in self.nodes if node not in holders]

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

    def prepare_titles(self, viewer_count: int) -> None:
        """Blocks until every title has the copies and mirror layers for `viewer_count` viewers."""
        command: Command = [self._cli_path, *self.client_flags, "titles"]
        for title in json.loads(run_command([*command, "--json"])):
            run_command([*command, "prepare", title["name"], f"--viewers={viewer_count}"])

    async def resolve_target(self, target: str) -> list[Server]:
        role, _, selector = target.partition(":")
        if role == "all":
            return self.servers
        if role == "node":
            group, slot = selector.split(".")
            groups = range(self.shape.groups) if group == "*" else [int(group)]
            return [self.holders[index, int(slot)] for index in groups]
        if selector == "leader":
            return [self._leader] if role == "headend" else await self._find_etcd_leader()
        servers = {"spare": self._initial_spares, "headend": self.headends, "metadata": self.members}[role]
        return servers if selector == "all" else [servers[int(selector)]]

    async def list_possible_targets(self, targets: set[str]) -> set[Server]:
        """Returns the servers that `targets` name now, and those that a change of leader or a spare may add."""
        servers = set(self._initial_spares)
        for target in targets:
            servers.update(await self.resolve_target(target.replace("leader", "all")))
        return servers

    async def _find_etcd_leader(self) -> list[Server]:
        """Returns an empty list while there is none."""
        metrics = await asyncio.gather(*map(self.http.fetch_metrics, self.members))
        return [member for member, values in zip(self.members, metrics) if values.get("etcd_server_is_leader")][:1]

    def _is_ready(self, status: Status) -> bool:
        ready_groups = [group for group in status["groups"] if group["is_admitting"] and group["redundancy"] == "full"]
        return len(ready_groups) == self.shape.groups

    async def _wait_for_status(self, condition: Callable[[Status], bool], description: str) -> None:
        async def check_status() -> bool:
            for server in filter(Server.has_crashed, self.servers):
                raise ScenarioError(f"{server.name} exited during startup:\n{read_log_tail(server.log_path)}")
            for headend in self.headends:
                if not (await self.refresh_status([headend]) and condition(self.status)):
                    return False
            return True

        await wait_until(check_status, description)
