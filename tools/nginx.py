"""Runs nginx on a free loopback port."""

import socket
import subprocess
from contextlib import ExitStack
from pathlib import Path

from tests.support.polling import wait_until


def start_nginx(config: str, directory: Path, cleanup: ExitStack) -> tuple[str, int]:
    """Returns the address, which replaces @listen@ in `config`, and the id of the master process."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    (directory / "nginx.conf").write_text(config.replace("@listen@", address))
    nginx = cleanup.enter_context(subprocess.Popen(["nginx", "-p", directory, "-c", "nginx.conf"]))
    cleanup.callback(nginx.terminate)
    wait_until((directory / "nginx.pid").exists, "nginx listens")
    return address, nginx.pid
