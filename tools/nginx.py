"""Runs nginx on a free loopback port."""

import subprocess
from contextlib import ExitStack
from pathlib import Path

from tests.support.polling import wait_until
from tests.support.ports import reserve_loopback_address


def start_nginx(config: str, directory: Path, cleanup: ExitStack) -> tuple[str, int]:
    """Returns the address, which replaces @listen@ in `config`, and the id of the master process."""
    address = cleanup.enter_context(reserve_loopback_address())
    (directory / "nginx.conf").write_text(config.replace("@listen@", address))
    nginx = cleanup.enter_context(subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf"]))
    cleanup.callback(nginx.terminate)
    wait_until((directory / "nginx.pid").exists, "nginx listens")
    return address, nginx.pid
