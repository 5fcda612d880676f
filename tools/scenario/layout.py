"""The hosts of a scenario's cluster and the servers on each."""

from dataclasses import dataclass

from tools.scenario_file import ClusterShape


@dataclass(frozen=True)
class HostPlan:
    name: str
    role: str  # "etcd", "headend", "node", "gateway" or "load".
    link_mbit: float = 0  # 0: not shaped.
    server_names: tuple[str, ...] = ()


def list_names(role: str, count: int) -> list[str]:
    return [f"{role}-{index}" for index in range(count)]


def plan_single_server_hosts(role: str, count: int, link_mbit: float = 0) -> list[HostPlan]:
    return [HostPlan(name, role, link_mbit, (name,)) for name in list_names(role, count)]


def plan_node_hosts(shape: ClusterShape) -> list[HostPlan]:
    """No host has both a slot's first holder and a spare."""
    if shape.nodes_per_host == 1:
        return plan_single_server_hosts("node", shape.node_host_count, shape.link_mbit)
    names = list_names("node", shape.slot_count + shape.spares)
    name_lists = [
        part[start : start + shape.nodes_per_host]
        for part in (names[: shape.slot_count], names[shape.slot_count :])
        for start in range(0, len(part), shape.nodes_per_host)
    ]
    return [HostPlan(f"host-{index}", "node", shape.link_mbit, tuple(names)) for index, names in enumerate(name_lists)]


def plan_server_hosts(shape: ClusterShape) -> list[HostPlan]:
    return [
        *plan_single_server_hosts("etcd", shape.metadata_members),
        *plan_single_server_hosts("headend", shape.headends),
        *plan_node_hosts(shape),
        *plan_single_server_hosts("gateway", shape.gateways, shape.gateway_link_mbit),
    ]


def plan_viewer_hosts(count: int) -> list[HostPlan]:
    return [HostPlan(name, "load") for name in list_names("load", count)]
