"""A star network: one namespace for each host, joined by a veth pair to a router namespace in which the runner lives.

Routing with permanent neighbor entries has neither a bridge's limit of 1,023 ports nor the neighbor table's of 1,024
entries. The namespaces are mounted in a private mount namespace, so they need no unique names and end with the runner.
"""

import ctypes
import os
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from ipaddress import IPv4Network
from itertools import count, product
from pathlib import Path

from tools.scenario.layout import HostPlan
from tools.scenario.network import (
    PEER_ROLES,
    SLOW_START_SETTING,
    Host,
    LinkBytes,
    Network,
    format_qdisc_command,
    read_device_bytes,
)
from tools.scenario.processes import Command, run_command
from tools.scenario.workspace import mount_tmpfs
from tools.scenario_file import ScenarioError

WHOLE_NETWORK = IPv4Network("10.0.0.0/8")
SUBNETS = {
    role: IPv4Network(f"10.{index}.0.0/16")
    for index, role in enumerate(("node", "headend", "etcd", "load", "gateway"), 1)
}
ROUTER_ADDRESS = "10.0.0.1"
ROUTER_MAC, HOST_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
NAMESPACE_DIRECTORY = Path("/run/netns")
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def run_on_hosts(command: Command, inputs: dict[Host, str]) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_command, (host.wrap_command(command) for host in inputs), inputs.values()))


def format_router_commands(host: Host) -> str:
    return f"""netns add {host.name}
link add {host.name} address {ROUTER_MAC} type veth peer name eth0 address {HOST_MAC} netns {host.name}
link set {host.name} addrgenmode none
link set {host.name} up
route add {host.address} dev {host.name} src {ROUTER_ADDRESS}
neighbor add {host.address} lladdr {HOST_MAC} dev {host.name} nud permanent
"""


def format_host_commands(host: Host) -> str:
    return f"""link set lo up
link set eth0 addrgenmode none
link set eth0 up
address add {host.address} peer {ROUTER_ADDRESS} dev eth0
route add {WHOLE_NETWORK} via {ROUTER_ADDRESS}
neighbor add {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev eth0 nud permanent
"""


class NamespaceNetwork(Network):
    """A host's name also names its namespace and its port on the router."""

    def __init__(self) -> None:
        self._host_counts: Counter[str] = Counter()
        self._rule_priorities = count(1)

    def add_hosts(self, plans: list[HostPlan]) -> list[Host]:
        hosts = []
        for plan in plans:
            self._host_counts[plan.role] += 1
            address = str(SUBNETS[plan.role][self._host_counts[plan.role]])
            prefix = ("nsenter", f"--net={NAMESPACE_DIRECTORY}/{plan.name}")
            hosts.append(Host(plan.name, plan.role, address, plan.link_mbit, command_prefix=prefix))
        run_command(["ip", "-batch", "-"], "".join(map(format_router_commands, hosts)))
        run_on_hosts(["ip", "-batch", "-"], {host: format_host_commands(host) for host in hosts})
        for link_mbit in {host.link_mbit for host in hosts if host.link_mbit}:
            self.set_link_rate([host for host in hosts if host.link_mbit == link_mbit], link_mbit)
        run_on_hosts(["tee", SLOW_START_SETTING], {host: "0" for host in hosts if host.link_mbit})
        return hosts

    def set_link_rate(self, hosts: list[Host], link_mbit: float) -> None:
        # tc lists all links when it starts, so a call for each of the router's ports would take quadratic time.
        run_command(["tc", "-batch", "-"], "".join(format_qdisc_command(host.name, link_mbit) for host in hosts))
        run_on_hosts(["tc", "-batch", "-"], {host: format_qdisc_command("eth0", link_mbit) for host in hosts})

    def read_link_bytes(self) -> LinkBytes:
        return read_device_bytes()  # A port of the router receives what its host sends.

    @contextmanager
    def partition_hosts(self, hosts: list[Host], peers: str, is_one_way: bool) -> Iterator[None]:
        priority = next(self._rule_priorities)
        subnets = [WHOLE_NETWORK] if peers == "all" else [SUBNETS[role] for role in PEER_ROLES[peers]]
        # The first rule exempts the runner. Any rule slows every route lookup, so none exists before a partition.
        rules = [f"from {ROUTER_ADDRESS} table main"]
        rules += [f"from {host.address} to {subnet} blackhole" for host, subnet in product(hosts, subnets)]
        if not is_one_way:
            rules += [f"from {subnet} to {host.address} blackhole" for host, subnet in product(hosts, subnets)]

        def change_rules(verb: str) -> None:
            run_command(["ip", "-batch", "-"], "".join(f"rule {verb} priority {priority} {rule}\n" for rule in rules))

        change_rules("add")
        try:
            yield
        finally:
            change_rules("delete")


@contextmanager
def create_network() -> Iterator[NamespaceNetwork]:
    """Moves the calling thread, and the threads that it starts later, into a new router namespace for good."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise ScenarioError(f"cannot create namespaces: {os.strerror(ctypes.get_errno())}; run as root")
    run_command(["mount", "--make-rprivate", "/"])
    with mount_tmpfs(NAMESPACE_DIRECTORY):
        run_command(["ip", "-batch", "-"], f"link set lo up\naddress add {ROUTER_ADDRESS} dev lo\n")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        yield NamespaceNetwork()
