"""Writes the secrets and configuration files of a scenario's servers and builds their commands."""

import hashlib
import json
import shutil
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tools.scenario.processes import Command, run_command
from tools.scenario.server import Server
from tools.scenario_file import ClusterShape

# Maps a dotted TOML key to its value.
Settings = dict[str, Any]

RPC_PORT, VIEWER_PORT, HTTP_PORT, UNIT_PORT = 7400, 7401, 7402, 7403
ETCD_CLIENT_PORT, ETCD_PEER_PORT = 2379, 2380
KEY_FILE_NAME = "cluster.key"
# The share of cluster.cache_mib, a node's whole memory, that its unit cache gets.
UNIT_CACHE_SHARE = 0.25
UNLIMITED_IOPS = 10**9  # A limit on bytes alone gives a read no cost of its own.


@dataclass(frozen=True)
class RunOptions:
    program_directory: Path
    data_directory: Path
    output_directory: Path | None  # Keeps the logs and histories.
    uses_tls: bool
    settings: Settings  # Keys start with "node.", "headend." or "gateway.".
    secrets_directory: Path | None = None  # From create_secrets; by default the run has new secrets.


def create_secrets(program_directory: Path, directory: Path) -> None:
    """Creates `directory` with the cluster's keys and a certificate authority."""
    directory.mkdir(mode=0o700)
    run_command([program_directory / "stripecast", "keys", "generate", "--key-file", directory / KEY_FILE_NAME])
    run_command([program_directory / "stripecast", "certificates", "create-ca", directory])


def list_listen_settings(server: Server) -> Settings:
    return {"listen": server.get_endpoint(RPC_PORT), "http_listen": server.get_endpoint(HTTP_PORT)}


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{name} = {format_toml_value(member)}" for name, member in value.items()) + "}"
    if isinstance(value, list):
        return f"[{', '.join(map(format_toml_value, value))}]"
    return json.dumps(value, default=str)


class Configurator:
    def __init__(self, shape: ClusterShape, options: RunOptions, directory: Path) -> None:
        self._shape = shape
        self.parity_count = shape.parity_count
        self._options = options
        self._directory = directory
        self._key_file = directory / KEY_FILE_NAME
        self.scheme = "https" if options.uses_tls else "http"
        self.ca_file = directory / "ca.crt" if options.uses_tls else None
        self.token_file = directory / "admin.token"
        if options.secrets_directory:
            shutil.copytree(options.secrets_directory, directory)
        else:
            create_secrets(options.program_directory, directory)
        self.token_file.write_text(self._run_cli("token", "admin", "--key-file", self._key_file).strip())

    def list_client_flags(self, headends: list[Server]) -> list[str]:
        """Returns the flags with which the CLI and stripecast-load find the cluster."""
        return [
            *(f"--headend={self.scheme}://{headend.get_endpoint(HTTP_PORT)}" for headend in headends),
            f"--token-file={self.token_file}",
            f"--ca-file={self.ca_file}" if self.ca_file else "--tls=off",
        ]

    def list_gateway_flags(self, gateways: list[Server]) -> list[str]:
        return [f"--gateway={self.scheme}://{gateway.get_endpoint(HTTP_PORT)}" for gateway in gateways]

    def configure_etcd(self, member: Server, members: list[Server]) -> Command:
        def get_url(server: Server, port: int) -> str:
            return f"{self.scheme}://{server.get_endpoint(port)}"

        flags = {
            "name": member.name,
            "data-dir": member.data_directory,
            "listen-client-urls": get_url(member, ETCD_CLIENT_PORT),
            "advertise-client-urls": get_url(member, ETCD_CLIENT_PORT),
            "listen-peer-urls": get_url(member, ETCD_PEER_PORT),
            "initial-advertise-peer-urls": get_url(member, ETCD_PEER_PORT),
            "initial-cluster": ",".join(f"{peer.name}={get_url(peer, ETCD_PEER_PORT)}" for peer in members),
            "listen-metrics-urls": get_url(member, HTTP_PORT),
            "bcrypt-cost": 4,
            "snapshot-count": 1000,
        }
        if self.ca_file:
            certificate, key = self.issue_certificate(member)
            flags |= {"cert-file": certificate, "key-file": key, "peer-cert-file": certificate, "peer-key-file": key}
            flags |= {"peer-trusted-ca-file": self.ca_file, "peer-client-cert-auth": "true"}
        return ["etcd", *(f"--{name}={value}" for name, value in flags.items())]

    def configure_headend(self, headend: Server, members: list[Server]) -> Command:
        settings = {
            "group_size": self._shape.group_size,
            "etcd.endpoints": [member.get_endpoint(ETCD_CLIENT_PORT) for member in members],
            "etcd.password": hashlib.sha256(self._key_file.read_bytes()).hexdigest(),
        }
        if self._shape.parity_count > 1:
            settings |= {"parity_count": self._shape.parity_count, "reserved_faults": self._shape.reserved_faults}
        if self._shape.reconstruction:
            settings["admission.reconstruction"] = self._shape.reconstruction
        return self._configure_daemon("headend", headend, settings | list_listen_settings(headend))

    def _list_disk_settings(self, node: Server) -> Settings:
        return list_listen_settings(node) | {
            "data_directory": str(node.data_directory),
            "viewer_listen": node.get_endpoint(VIEWER_PORT),
            "unit_listen": node.get_endpoint(UNIT_PORT),
            "public_url": f"{self.scheme}://{node.get_endpoint(UNIT_PORT)}",
        }

    def configure_node(
        self, node: Server, nodes: list[Server], headends: list[Server], runtime_directory: Path
    ) -> Command:
        """With several nodes on a host, each gets a copy of their machine's file, with its own certificate."""
        settings: Settings = {
            "headends": [headend.get_endpoint(RPC_PORT) for headend in headends],
            "link_mbit": self._shape.link_mbit,
        }
        if self._shape.disk_mib_s:
            settings |= {"disk_mib_s": self._shape.disk_mib_s, "disk_iops": UNLIMITED_IOPS}
        if self._shape.disk_iops:
            settings["disk_iops"] = self._shape.disk_iops
        if self._shape.cache_mib:
            settings["cache_mib"] = settings["reserved_memory_mib"] = round(self._shape.cache_mib * UNIT_CACHE_SHARE)
        if self._shape.nodes_per_host == 1:
            return self._configure_daemon("node", node, settings | self._list_disk_settings(node))
        disks = [
            {"name": sibling.name, "node_name": sibling.name} | self._list_disk_settings(sibling)
            for sibling in nodes
            if sibling.host is node.host
        ]
        settings |= {"name": node.host.name, "runtime_directory": runtime_directory, "disks": disks}
        return [*self._configure_daemon("node", node, settings), f"--disk={node.name}"]

    def configure_gateway(self, gateway: Server, headends: list[Server]) -> Command:
        settings = {
            "listen": gateway.get_endpoint(HTTP_PORT),
            "key_file": self._directory / f"gateway-{KEY_FILE_NAME}",
            "headends": [headend.get_endpoint(HTTP_PORT) for headend in headends],
            "link_mbit": self._shape.gateway_link_mbit,
            "cache_mib": int(self._shape.gateway_cache_mib),
        }
        return self._configure_daemon("gateway", gateway, settings)

    def _configure_daemon(self, role: str, server: Server, role_settings: Settings) -> Command:
        settings: Settings = {
            "name": server.name,
            "key_file": self._key_file,
            "tls.mode": "always" if self.ca_file else "off",
        }
        if self.ca_file:
            certificate, key = self.issue_certificate(server)
            settings |= {"tls.ca_file": self.ca_file, "tls.certificate_file": certificate, "tls.private_key_file": key}
        settings |= role_settings
        for name, value in self._options.settings.items():
            if name.startswith(f"{role}."):
                settings[name.removeprefix(f"{role}.")] = value
        path = self._directory / f"{server.name}.toml"
        path.write_text("".join(f"{name} = {format_toml_value(value)}\n" for name, value in settings.items()))
        return [self._options.program_directory / f"stripecast-{role}", "--config", path]

    def issue_certificate(self, server: Server) -> tuple[Path, Path]:
        self._run_cli("certificates", "issue", self._directory, "--name", server.name, "--host", server.host.address)
        return self._directory / f"{server.name}.crt", self._directory / f"{server.name}.key"

    def _run_cli(self, *arguments: str | Path) -> str:
        return run_command([self._options.program_directory / "stripecast", *arguments])
