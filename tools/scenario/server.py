"""One server process. A server whose host is not local has no process and no files here."""

import os
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path

from tools.scenario.control_group import ControlGroup
from tools.scenario.network import Host
from tools.scenario.processes import Command, start_process


PORTS_PER_SERVER = 10


class Server:
    def __init__(self, name: str, host: Host, index_on_host: int, workspace: Path, log_directory: Path) -> None:
        self.host = host
        self.name = name
        self._port_offset = index_on_host * PORTS_PER_SERVER
        self.data_directory = workspace / ("metadata" if host.role == "etcd" else "data") / name
        self.log_path = log_directory / f"{name}.log"
        self.heap_path = workspace / f"{name}.heap"
        self.cores: list[int] = []  # Empty: those of the runner.
        self.control_group = ControlGroup(workspace, name)
        self.shared_control_group: ControlGroup | None = None
        self.command: Command = []
        self.process: subprocess.Popen[bytes] | None = None  # None after a deliberate kill.
        if host.is_local:
            self.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)

    def get_port(self, base_port: int) -> int:
        """`base_port` is the port of the first server of a host."""
        return base_port + self._port_offset

    def get_endpoint(self, base_port: int) -> str:
        return f"{self.host.address}:{self.get_port(base_port)}"

    def start_process(self) -> None:
        """Does nothing if the server runs."""
        if self.process or not self.host.is_local:
            return
        prefix = ["taskset", "--cpu-list", ",".join(map(str, self.cores))] if self.cores else []
        self.process = start_process(self.host.wrap_command([*prefix, *self.command]), self.log_path)
        for group in filter(None, (self.control_group, self.shared_control_group)):
            group.add_process(self.process.pid)

    def preload_heap_probe(self, program_directory: Path) -> None:
        library_path = program_directory / "libstripecast-heap-probe.so"
        self.command = ["env", f"LD_PRELOAD={library_path}", f"STRIPECAST_HEAP_PATH={self.heap_path}", *self.command]

    def read_heap_bytes(self) -> int:
        """Returns 0 without preload_heap_probe, and while the probe rewrites its file."""
        return int(self.heap_path.read_text() or 0) if self.heap_path.exists() else 0

    def get_process_id(self) -> int | None:
        return self.process.pid if self.process and self.process.poll() is None else None

    def has_crashed(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def send_signal(self, signal_number: int) -> None:
        """Also signals the server's child processes."""
        if process_id := self.get_process_id():
            os.killpg(process_id, signal_number)

    def set_disk_limit(self, disk_mib_s: float) -> None:
        self.control_group.set_disk_limit(disk_mib_s)
        if process_id := self.get_process_id():
            self.control_group.add_process(process_id)


def list_local(servers: Iterable[Server]) -> list[Server]:
    return [server for server in servers if server.host.is_local]


def measure_disk_bytes(servers: Iterable[Server], subdirectory: str = "", excluded_patterns: Iterable[str] = ()) -> int:
    """Ignores the exit code of du, which fails when a server removes a file meanwhile."""
    paths = [str(server.data_directory / subdirectory) for server in list_local(servers)]
    if not paths:
        return 0
    command = [
        "du",
        "--summarize",
        "--total",
        "--block-size=1",
        *(f"--exclude={pattern}" for pattern in excluded_patterns),
    ]
    return int(subprocess.run(command + paths, capture_output=True).stdout.splitlines()[-1].split()[0])


def kill_servers(servers: list[Server]) -> None:
    for server in servers:
        server.send_signal(signal.SIGKILL)
    for server in servers:
        if server.process:
            server.process.wait()
            server.process = None
