"""Signals and starts the single daemons of a local cluster, without the help of a head-end."""

import fcntl
import os
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from tests.support.polling import wait_until
from tests.support.programs import make_command

# Takes the lock by which `stripecast cluster` finds a daemon, and then becomes that daemon.
_LAUNCHER = (
    "import fcntl, os, sys; descriptor = os.open(sys.argv[1], os.O_WRONLY); "
    "os.set_inheritable(descriptor, True); fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB); "
    "os.execvp(sys.argv[2], sys.argv[2:])"
)


class ClusterProcesses:
    """A daemon's name is that of its configuration file, such as "node-0" or "etcd-0"."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.children: list[subprocess.Popen[Any]] = []  # They are killed at the end of the test.

    def get_process_id(self, name: str) -> int | None:
        with open(self.directory / f"run/{name}.lock") as lock_file:
            lock = fcntl.fcntl(lock_file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        lock_type, _, _, _, process_id = struct.unpack("hhqqi4x", lock)
        return None if lock_type == fcntl.F_UNLCK else process_id

    def signal_process(self, name: str, signal_number: int) -> None:
        if process_id := self.get_process_id(name):
            os.kill(process_id, signal_number)

    def kill_processes(self, *names: str) -> None:
        for name in names:
            self.signal_process(name, signal.SIGKILL)
        wait_until(lambda: not any(map(self.get_process_id, names)), f"{names} have exited", 30, 0.005)
        time.sleep(0.05)  # The kernel releases a process's lock before its sockets.

    def start_processes(self, *names: str, prefix: Sequence[Any] = ()) -> None:
        """Returns when each process holds its lock file or has exited. `prefix` precedes each command."""
        children = {name: self._spawn_daemon(name, prefix) for name in names}
        for name, child in children.items():
            wait_until(lambda: self.get_process_id(name) or child.poll() is not None, f"{name} has started", 30, 0.005)

    def _spawn_daemon(self, name: str, prefix: Sequence[Any]) -> subprocess.Popen[Any]:
        kind, config_stem = name.rsplit("-", 1)[0], self.directory / "config" / name
        command = make_command("--config", f"{config_stem}.toml", program=f"stripecast-{kind}")
        if kind == "etcd":
            command = ["etcd", "--config-file", f"{config_stem}.json"]
        with open(self.directory / f"logs/{name}.log", "a") as log_file:
            child = subprocess.Popen(
                [sys.executable, "-S", "-c", _LAUNCHER, f"{name}.lock", *prefix, *command],
                cwd=self.directory / "run",
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )
        self.children.append(child)
        return child
