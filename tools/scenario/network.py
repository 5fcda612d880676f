"""A star network: one namespace for each host, joined by a veth pair to a router namespace in which the runner lives.

Routing with permanent neighbor entries has neither a bridge's limit of 1,023 ports nor the neighbor table's of 1,024
entries. The namespaces are mounted in a private mount namespace, so they need no unique names and end with the runner.
"""

import ctypes
import os
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from ipaddress import IPv4Network
from itertools import count
from pathlib import Path

from tools.scenario.processes import Command, run_command
from tools.scenario.workspace import mount_tmpfs
from tools.scenario_file import ScenarioError

SUBNETS = {
    "all": IPv4Network("10.0.0.0/8"),
    "nodes": IPv4Network("10.1.0.0/16"),
    "headends": IPv4Network("10.2.0.0/16"),
    "metadata": IPv4Network("10.3.0.0/16"),
    "viewers": IPv4Network("10.4.0.0/16"),
}
ROUTER_ADDRESS = "10.0.0.1"
ROUTER_MAC, HOST_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"
NAMESPACE_DIRECTORY = Path("/run/netns")
SLOW_START_SETTING = "/proc/sys/net/ipv4/tcp_slow_start_after_idle"
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
QUEUE_S, MAX_BURST_BYTES, FRAME_BYTES = 0.02, 1_000_000, 1514


@dataclass(frozen=True)
class Host:
    name: str  # Also names its namespace and its port on the router.
    address: str
    link_mbit: float  # 0: not shaped.

    def wrap_command(self, command: Command) -> Command:
        return ["nsenter", f"--net={NAMESPACE_DIRECTORY}/{self.name}", *command]


def format_qdisc_command(device: str, link_mbit: float) -> str:
    if not link_mbit:
        return f"qdisc replace dev {device} root pfifo\n"
    queue_bytes = max(round(link_mbit * 1e6 / 8 * QUEUE_S), 2 * FRAME_BYTES)
    parameters = f"rate {link_mbit}mbit burst {min(queue_bytes, MAX_BURST_BYTES)} limit {queue_bytes}"
    return f"qdisc replace dev {device} root tbf {parameters}\n"


def set_link_rate(hosts: list[Host], link_mbit: float) -> None:
    """Shapes both directions of each host's link; 0 removes the limit."""
    # tc lists all links when it starts, so a call for each of the router's ports would take quadratic time.
    run_command(["tc", "-batch", "-"], "".join(format_qdisc_command(host.name, link_mbit) for host in hosts))
    run_on_hosts(["tc", "-batch", "-"], {host: format_qdisc_command("eth0", link_mbit) for host in hosts})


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
route add {SUBNETS["all"]} via {ROUTER_ADDRESS}
neighbor add {ROUTER_ADDRESS} lladdr {ROUTER_MAC} dev eth0 nud permanent
"""


def read_link_bytes() -> dict[str, tuple[int, int]]:
    """Returns the bytes that each host has sent and received. A segmented packet's headers count once."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/self/net/dev").read_text().splitlines()[2:])
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}


class Network:
    def __init__(self) -> None:
        self._host_counts: Counter[str] = Counter()
        self._rule_priorities = count(1)

    def add_hosts(self, subnet: str, names: Iterable[str], link_mbit: float = 0) -> list[Host]:
        hosts = []
        for name in names:
            self._host_counts[subnet] += 1
            hosts.append(Host(name, str(SUBNETS[subnet][self._host_counts[subnet]]), link_mbit))
        run_command(["ip", "-batch", "-"], "".join(map(format_router_commands, hosts)))
        run_on_hosts(["ip", "-batch", "-"], {host: format_host_commands(host) for host in hosts})
        if link_mbit:
            set_link_rate(hosts, link_mbit)
            run_on_hosts(["tee", SLOW_START_SETTING], dict.fromkeys(hosts, "0"))  # As in packaging/sysctl.conf.
        return hosts

    @contextmanager
    def partition_hosts(self, hosts: list[Host], subnet: str, is_one_way: bool) -> Iterator[None]:
        """Silently drops the packets from `hosts` to `subnet` and, unless `is_one_way`, those that come back."""
        priority = next(self._rule_priorities)
        # The first rule exempts the runner. Any rule slows every route lookup, so none exists before a partition.
        rules = [f"from {ROUTER_ADDRESS} table main"]
        rules += [f"from {host.address} to {SUBNETS[subnet]} blackhole" for host in hosts]
        if not is_one_way:
            rules += [f"from {SUBNETS[subnet]} to {host.address} blackhole" for host in hosts]

        def change_rules(verb: str) -> None:
            run_command(["ip", "-batch", "-"], "".join(f"rule {verb} priority {priority} {rule}\n" for rule in rules))

        change_rules("add")
        try:
            yield
        finally:
            change_rules("delete")


@contextmanager
def create_network() -> Iterator[Network]:
    """Moves the calling thread, and the threads that it starts later, into a new router namespace for good."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise ScenarioError(f"cannot create namespaces: {os.strerror(ctypes.get_errno())}; run as root")
    run_command(["mount", "--make-rprivate", "/"])
    with mount_tmpfs(NAMESPACE_DIRECTORY):
        run_command(["ip", "-batch", "-"], f"link set lo up\naddress add {ROUTER_ADDRESS} dev lo\n")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        yield Network()
