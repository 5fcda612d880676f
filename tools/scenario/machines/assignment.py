"""Assigns a scenario's hosts to a list of machines. Every machine and the merge compute the same result."""

import math
import socket
from dataclasses import dataclass
from pathlib import Path

from tools.scenario.layout import HostPlan, plan_server_hosts, plan_viewer_hosts
from tools.scenario.load_sizing import choose_shard_count
from tools.scenario_file import PATH_COUNT, Scenario, ScenarioError


@dataclass(frozen=True)
class Machine:
    address: str
    host: HostPlan
    shard_indexes: range = range(0)

    def __str__(self) -> str:
        return f"{self.host.name} at {self.address}"


def resolve_address(name: str) -> str:
    try:
        return socket.gethostbyname(name)
    except (OSError, UnicodeError) as error:
        raise ScenarioError(f"cannot resolve {name!r} to an IPv4 address: {error}") from error


def load_addresses(path: Path) -> list[str]:
    """Reads one IPv4 address or host name from each line. A # begins a comment."""
    names = [line.partition("#")[0].strip() for line in path.read_text("utf-8-sig", errors="replace").splitlines()]
    addresses = [resolve_address(name) for name in names if name]
    if duplicates := [address for address in addresses if addresses.count(address) > 1]:
        raise ScenarioError(f"{path} lists {duplicates[0]} twice; each host needs a machine of its own")
    return addresses


def assign_machines(scenario: Scenario, addresses: list[str]) -> list[Machine]:
    """The servers' hosts take the first addresses, and all others run viewers."""
    server_hosts = plan_server_hosts(scenario.cluster)
    viewer_addresses = addresses[len(server_hosts) :]
    multiple = PATH_COUNT if scenario.congestions else 1
    if not viewer_addresses or len(viewer_addresses) % multiple:
        viewer_need = f"a positive multiple of {multiple}" if scenario.congestions else "at least 1"
        raise ScenarioError(
            f"cannot run {scenario.name} on {len(addresses)} machines: it needs {len(server_hosts)} for servers, and"
            f" {viewer_need} more for viewers; change the addresses, or raise cluster.nodes_per_host"
        )
    host_count = len(viewer_addresses)
    shard_count = host_count * math.ceil(choose_shard_count(scenario) / host_count)
    return [Machine(address, host) for address, host in zip(addresses, server_hosts)] + [
        Machine(address, host, range(index, shard_count, host_count))
        for index, (address, host) in enumerate(zip(viewer_addresses, plan_viewer_hosts(host_count)))
    ]


def count_shards(machines: list[Machine]) -> int:
    return sum(len(machine.shard_indexes) for machine in machines)
