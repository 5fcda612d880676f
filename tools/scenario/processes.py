"""Starts child processes that never outlive the runner."""

import asyncio
import subprocess
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from tools.scenario_file import ScenarioError

Command = Sequence[str | Path]


def run_command(command: Command, input_text: str = "") -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    if result.returncode:
        raise ScenarioError(f"{' '.join(map(str, command))} exited with {result.returncode}: {result.stderr.strip()}")
    return result.stdout


def start_process(command: Command, log_path: Path, output_path: Path | None = None) -> subprocess.Popen[bytes]:
    """Call only on the main thread: the kernel kills the process when the calling thread ends.

    With an `output_path`, standard output goes there and standard input is a pipe.
    """
    with log_path.open("a") as log_file, (output_path or log_path).open("a") as output_file:
        return subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command],
            stdin=subprocess.PIPE if output_path else subprocess.DEVNULL,
            stdout=output_file,
            stderr=log_file,
            start_new_session=True,
        )


async def wait_for_exit(process: subprocess.Popen[bytes]) -> int:
    """Terminates `process` if the wait is cancelled."""
    try:
        while process.poll() is None:
            await asyncio.sleep(0.05)
    finally:
        process.terminate()
        process.wait()
    return process.returncode


async def wait_until(
    condition: Callable[[], Awaitable[bool]], description: str, timeout_s: float = 90, interval_s: float = 0.1
) -> None:
    deadline = time.monotonic() + timeout_s
    while not await condition():
        if time.monotonic() > deadline:
            raise ScenarioError(f"timed out after {timeout_s} s waiting until {description}")
        await asyncio.sleep(interval_s)


def read_log_tail(path: Path) -> str:
    return "\n".join(path.read_text(errors="replace").splitlines()[-5:])
