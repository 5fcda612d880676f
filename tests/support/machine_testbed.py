"""Network namespaces that stand for separate machines. They end with the process that this module starts."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from tests.support.programs import REPOSITORY
from tools.scenario.layout import plan_viewer_hosts
from tools.scenario.namespace_network import NAMESPACE_DIRECTORY, create_network
from tools.scenario.network import Host


@contextmanager
def create_machines(count: int) -> Iterator[list[Host]]:
    """create_network moves its caller into another namespace for good, so a child process calls it."""
    command = [sys.executable, "-m", __name__, str(count)]
    with subprocess.Popen(command, cwd=REPOSITORY, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield [
            Host(**fields | {"command_prefix": tuple(fields["command_prefix"])})
            for fields in json.loads(process.stdout.readline())
        ]


def hold_namespaces(count: int) -> None:
    with create_network() as network:
        hosts = [
            replace(
                host, command_prefix=("nsenter", f"--net=/proc/{os.getpid()}/root{NAMESPACE_DIRECTORY}/{host.name}")
            )
            for host in network.add_hosts(plan_viewer_hosts(count))
        ]
        print(json.dumps(list(map(vars, hosts))), flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    hold_namespaces(int(sys.argv[1]))
