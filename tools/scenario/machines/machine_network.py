"""The network as one of several machines sees it: it shapes and partitions only its own link."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count

from tools.scenario.layout import HostPlan
from tools.scenario.machines.assignment import Machine
from tools.scenario.network import (
    PEER_ROLES,
    SLOW_START_SETTING,
    Host,
    LinkBytes,
    Network,
    format_qdisc_command,
    read_device_bytes,
)
from tools.scenario.processes import run_command
from tools.scenario_file import ScenarioError

# A queue can only be on a device's egress, so arriving packets are redirected through this device.
INGRESS_DEVICE = "stripecast-in"
FIREWALL_TABLE = "ip stripecast_scenario"


def find_own_machine(machines: list[Machine]) -> tuple[Machine, str]:
    """Returns the machine whose address this one has, and the device with that address."""
    links = json.loads(run_command(["ip", "-json", "-4", "address"]))
    devices = {address["local"]: link["ifname"] for link in links for address in link["addr_info"]}
    matches = [machine for machine in machines if machine.address in devices]
    if len(matches) != 1:
        raise ScenarioError(f"{len(matches)} of this machine's addresses {list(devices)} are in the list, expected 1")
    return matches[0], devices[matches[0].address]


class MachineNetwork(Network):
    def __init__(self, machines: list[Machine], own_machine: Machine, device: str, shapes_links: bool) -> None:
        """Without `shapes_links`, only the actions "throttle" and "congest" limit the link."""
        self._machines = machines
        self._own_machine = own_machine
        self._device = device
        self._shapes_links = shapes_links
        self._partition_indexes = count()

    def add_hosts(self, plans: list[HostPlan]) -> list[Host]:
        addresses = {machine.host: machine.address for machine in self._machines}
        own_plan = self._own_machine.host
        hosts = [
            Host(plan.name, plan.role, addresses[plan], plan.link_mbit if self._shapes_links else 0, plan == own_plan)
            for plan in plans
        ]
        for host in hosts:
            self.set_link_rate([host], host.link_mbit)
        return hosts

    def set_link_rate(self, hosts: list[Host], link_mbit: float) -> None:
        if not any(host.is_local for host in hosts):
            return
        if not link_mbit:
            self._remove_shaping()
            return
        if INGRESS_DEVICE not in read_device_bytes():
            run_command(["ip", "link", "add", INGRESS_DEVICE, "up", "type", "ifb"])
            run_command(["tc", "qdisc", "add", "dev", self._device, "ingress"])
            redirection = f"u32 match u32 0 0 action mirred egress redirect dev {INGRESS_DEVICE}"
            run_command(["tc", "filter", "add", "dev", self._device, "ingress", *redirection.split()])
        commands = (format_qdisc_command(device, link_mbit) for device in (self._device, INGRESS_DEVICE))
        run_command(["tc", "-batch", "-"], "".join(commands))

    @contextmanager
    def partition_hosts(self, hosts: list[Host], peers: str, is_one_way: bool) -> Iterator[None]:
        others = (machine for machine in self._machines if machine != self._own_machine)
        addresses = ", ".join(machine.address for machine in others if machine.host.role in PEER_ROLES[peers])
        rules = {"output": "daddr"} if is_one_way else {"output": "daddr", "input": "saddr"}
        if not addresses or not any(host.is_local for host in hosts):
            yield
            return
        index = next(self._partition_indexes)
        chains = (
            f"chain {hook}_{index} {{ type filter hook {hook} priority 0; ip {field} {{ {addresses} }} drop; }}\n"
            for hook, field in rules.items()
        )
        run_command(["nft", "--file", "-"], f"table {FIREWALL_TABLE} {{\n{''.join(chains)}}}\n")
        try:
            yield
        finally:
            run_command(
                ["nft", "--file", "-"], "".join(f"flush chain {FIREWALL_TABLE} {hook}_{index}\n" for hook in rules)
            )

    def read_link_bytes(self) -> LinkBytes:
        received_bytes, sent_bytes = read_device_bytes()[self._device]
        return {self._own_machine.host.name: (sent_bytes, received_bytes)}

    def remove_changes(self) -> None:
        """Also removes those of a runner that was killed."""
        self._remove_shaping()
        subprocess.run(["nft", f"delete table {FIREWALL_TABLE}"], capture_output=True)  # Fails if there is none.

    def _remove_shaping(self) -> None:
        if INGRESS_DEVICE in read_device_bytes():
            for parent in ("ingress", "root"):  # Either is missing if the shaping failed halfway.
                subprocess.run(["tc", "qdisc", "delete", "dev", self._device, parent], capture_output=True)
            run_command(["ip", "link", "delete", INGRESS_DEVICE])


@contextmanager
def configure_machine(network: MachineNetwork) -> Iterator[None]:
    slow_start_value = SLOW_START_SETTING.read_text()
    network.remove_changes()
    SLOW_START_SETTING.write_text("0")
    try:
        yield
    finally:
        SLOW_START_SETTING.write_text(slow_start_value)
        network.remove_changes()
