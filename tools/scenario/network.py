"""What a run needs of its network, which consists of namespaces on one machine or of separate machines."""

from abc import ABC, abstractmethod
from contextlib import AbstractContextManager
from dataclasses import dataclass
from pathlib import Path

from tools.scenario.layout import HostPlan
from tools.scenario.processes import Command

# The roles that each value of a partition's "from" names.
PEER_ROLES = {
    "all": ("etcd", "headend", "node", "gateway", "load"),
    "nodes": ("node",),
    "headends": ("headend",),
    "gateways": ("gateway",),
    "viewers": ("gateway", "load"),
}
SLOW_START_SETTING = Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle")  # packaging/sysctl.conf turns it off.
QUEUE_S, MAX_BURST_BYTES, FRAME_BYTES = 0.02, 1_000_000, 1514

# The bytes that each host has sent and received. A segmented packet's headers count once.
LinkBytes = dict[str, tuple[int, int]]


@dataclass(frozen=True)
class Host:
    name: str
    role: str
    address: str
    link_mbit: float  # 0: not shaped.
    is_local: bool = True  # False if the runner of another machine controls it.
    command_prefix: tuple[str, ...] = ()

    def wrap_command(self, command: Command) -> Command:
        return [*self.command_prefix, *command]


class Network(ABC):
    """Its methods ignore hosts that are not local."""

    @abstractmethod
    def add_hosts(self, plans: list[HostPlan]) -> list[Host]:
        """Returns a host with a shaped link for each of `plans`."""

    @abstractmethod
    def set_link_rate(self, hosts: list[Host], link_mbit: float) -> None:
        """Shapes both directions of each host's link; 0 removes the limit."""

    @abstractmethod
    def partition_hosts(self, hosts: list[Host], peers: str, is_one_way: bool) -> AbstractContextManager[None]:
        """Silently drops the packets from `hosts` to PEER_ROLES[peers] and, unless `is_one_way`, those back."""

    @abstractmethod
    def read_link_bytes(self) -> LinkBytes:
        """Returns the counters by host name."""


def format_qdisc_command(device: str, link_mbit: float) -> str:
    if not link_mbit:
        return f"qdisc replace dev {device} root pfifo\n"
    queue_bytes = max(round(link_mbit * 1e6 / 8 * QUEUE_S), 2 * FRAME_BYTES)
    parameters = f"rate {link_mbit}mbit burst {min(queue_bytes, MAX_BURST_BYTES)} limit {queue_bytes}"
    return f"qdisc replace dev {device} root tbf {parameters}\n"


def read_device_bytes() -> dict[str, tuple[int, int]]:
    """Returns the bytes that each device of the caller's namespace has received and sent."""
    rows = (line.replace(":", " ").split() for line in Path("/proc/self/net/dev").read_text().splitlines()[2:])
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}
