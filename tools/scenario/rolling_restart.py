"""The action "rolling_restart": runs `stripecast machines restart`, and restarts the servers that it names."""

import asyncio
import subprocess
from collections.abc import Callable

from tools.scenario.cluster import Cluster
from tools.scenario.processes import read_log_tail, start_process, wait_for_exit
from tools.scenario.server import Server, list_local
from tools.scenario.testbed import Testbed, print_progress
from tools.scenario_file import ScenarioError

# Like a request for a reboot, the command returns before the processes stop.
REQUEST_COMMAND = ("sh", "-c", 'echo "restart $STRIPECAST_HEADENDS $STRIPECAST_NODES $STRIPECAST_GATEWAYS"')
POLL_INTERVAL_S = 0.05


async def restart_servers(servers: list[Server], down_s: float) -> None:
    processes = [server.process for server in servers if server.process]
    for server in servers:
        server.process = None  # Its exit is no crash.
    for process in processes:
        process.terminate()
    await asyncio.gather(*map(wait_for_exit, processes))
    await asyncio.sleep(down_s)
    for server in servers:
        server.start_process()


async def restart_machines(testbed: Testbed, cluster: Cluster, down_s: float, get_time: Callable[[], float]) -> None:
    """The fault ledger is not told of the restarts, so they excuse nothing. Raises unless all end during the run."""
    if list_local(cluster.servers) != cluster.servers:
        raise ScenarioError("rolling_restart needs all servers on the runner's machine")
    log_path, output_path = testbed.directory.logs / "restart.log", testbed.workspace / "restart-requests"
    output_path.write_text("")
    arguments = ["machines", "restart", f"--state-file={testbed.workspace / 'restart.json'}", "--", *REQUEST_COMMAND]
    program = testbed.options.program_directory / "stripecast"
    process: subprocess.Popen[bytes] = start_process(
        [program, *cluster.client_flags, *arguments], log_path, output_path
    )
    pending_names = {server.name for server in cluster.headends + cluster.nodes + cluster.gateways}
    try:
        with output_path.open() as output_file:
            while process.poll() is None and get_time() < testbed.scenario.duration_s:
                if (line := output_file.readline()).startswith("restart "):
                    names = line.split()[1:]
                    print_progress(f"  {get_time():6.1f} s: restart {' '.join(names)}")
                    await restart_servers([server for server in cluster.servers if server.name in names], down_s)
                    pending_names -= set(names)
                await asyncio.sleep(POLL_INTERVAL_S)
    finally:
        process.terminate()
        process.wait()
    if process.returncode or pending_names:
        raise ScenarioError(
            f"rolling_restart failed or outlasted duration_s: exit status {process.returncode}, not restarted:"
            f" {sorted(pending_names)}\n{read_log_tail(log_path)}"
        )
    print_progress(f"  {get_time():6.1f} s: the rolling restart has ended")
