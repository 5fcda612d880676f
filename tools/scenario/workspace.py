"""The temporary directory of one run."""

import fcntl
import os
import shutil
import signal
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from tools.scenario.control_group import remove_control_groups
from tools.scenario.processes import run_command

NAME_PREFIX = "stripecast-scenario-"
LOCK_NAME = "runner.lock"


def remove_workspace(workspace: Path) -> None:
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(shutil.rmtree, (workspace / "data").glob("*")))
    remove_control_groups(workspace)
    shutil.rmtree(workspace)


def remove_abandoned_workspaces(parent: Path) -> None:
    """Removes the workspaces of killed runs: those whose lock no process holds."""
    for lock_path in parent.glob(f"{NAME_PREFIX}*/{LOCK_NAME}"):
        with suppress(BlockingIOError, FileNotFoundError), lock_path.open() as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if lock_path.parent.lstat().st_uid == os.geteuid():
                remove_workspace(lock_path.parent)


@contextmanager
def create_workspace(parent: Path) -> Iterator[Path]:
    """Yields a directory that contains an empty data/. Its processes must have ended before the context does."""
    remove_abandoned_workspaces(parent)
    workspace = Path(tempfile.mkdtemp(prefix=NAME_PREFIX, dir=parent.resolve()))
    with (workspace / "unlocked").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        (workspace / "unlocked").rename(workspace / LOCK_NAME)
        (workspace / "data").mkdir()
        try:
            yield workspace
        finally:
            interrupt_handler = signal.signal(signal.SIGINT, signal.SIG_IGN)
            remove_workspace(workspace)
            signal.signal(signal.SIGINT, interrupt_handler)


@contextmanager
def mount_tmpfs(directory: Path) -> Iterator[Path]:
    run_command(["mount", "--mkdir", "-t", "tmpfs", "tmpfs", directory])
    try:
        yield directory
    finally:
        run_command(["umount", "--lazy", directory])
