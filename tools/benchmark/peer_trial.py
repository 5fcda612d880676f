"""Runs a scenario with one group and one kill, pause or partition of a node on nginx or MinIO."""

import argparse
import asyncio
import os
import signal
import subprocess
from functools import partial
from pathlib import Path

from tools.benchmark.peers import PEERS, PORT
from tools.checker.library import open_library
from tools.checker.observations import Observations
from tools.scenario.command_line import add_directory_options, run_main
from tools.scenario.configuration import Configurator, RunOptions
from tools.scenario.load_tool import VIEWER_STARTUP_S, LoadTool
from tools.scenario.processes import wait_until
from tools.scenario.sampler import read_process_usage
from tools.scenario.server import Server, measure_disk_bytes
from tools.scenario.testbed import Testbed, run_on_testbed
from tools.scenario_file import Event, load_scenario


def list_process_tree(process_id: int | None) -> list[int]:
    if process_id is None:
        return []
    children = subprocess.run(["pgrep", "--parent", str(process_id)], capture_output=True).stdout.split()
    return [process_id, *(descendant for child in children for descendant in list_process_tree(int(child)))]


def signal_process_tree(server: Server, signal_number: int) -> None:
    if process_id := server.get_process_id():
        os.killpg(process_id, signal_number)


async def inject_fault(testbed: Testbed, event: Event, server: Server) -> None:
    await asyncio.sleep(VIEWER_STARTUP_S + event.at_s)
    if event.action == "kill":
        signal_process_tree(server, signal.SIGKILL)
    elif event.action == "pause":
        signal_process_tree(server, signal.SIGSTOP)
        await asyncio.sleep(event.for_s)
        signal_process_tree(server, signal.SIGCONT)
    else:
        with testbed.network.partition_hosts([server.host], event.peers, event.one_way):
            await asyncio.sleep(event.for_s)


async def measure_cpu_s(servers: list[Server], at_s: float) -> dict[int, float]:
    """Returns the CPU time of each running process."""
    await asyncio.sleep(VIEWER_STARTUP_S + at_s)
    process_ids = [process_id for server in servers for process_id in list_process_tree(server.get_process_id())]
    return {process_id: read_process_usage(process_id)[0] for process_id in process_ids}


async def run_trial(peer_name: str, testbed: Testbed) -> Observations:
    async def upload_library() -> bool:
        await load.upload_segments()
        return peer.has_full_redundancy()

    scenario = testbed.scenario
    servers = testbed.add_servers("nodes", "node", scenario.cluster.group_size, scenario.cluster.link_mbit)
    configurator = Configurator(scenario.cluster, testbed.options, testbed.workspace / "configuration")
    peer = PEERS[peer_name](servers, configurator)
    tls_flags = ["--tls=always", f"--ca-file={configurator.ca_file}"] if configurator.ca_file else []
    load = LoadTool(
        testbed, ["--servers", *(f"{server.host.address}:{PORT}" for server in servers), *peer.store_flags, *tls_flags]
    )
    for server in servers:
        server.command = peer.configure_server(server)
        server.start_process()
    await load.write_checksums()
    await peer.prepare_upload()
    await wait_until(upload_library, "the library has full redundancy")
    storage_overhead = measure_disk_bytes(servers) / open_library(testbed.directory.library).compute_total_length()

    await load.prepare_viewers("play-segments", f"--progress-timeout={peer.progress_timeout_s}")
    (event,) = scenario.events
    first_cpu_s, before_fault_cpu_s, last_cpu_s, _, _ = await asyncio.gather(
        measure_cpu_s(servers, scenario.measure_from_s),
        measure_cpu_s(servers, max(scenario.measure_from_s, event.at_s - 0.1)),
        measure_cpu_s(servers, scenario.duration_s),
        inject_fault(testbed, event, servers[int(event.target.partition(".")[2])]),
        load.run_viewers(),
    )
    cpu_s = sum((before_fault_cpu_s | last_cpu_s).values()) - sum(first_cpu_s.values())
    return Observations(tls=testbed.options.uses_tls, server_cpu_s=cpu_s, storage_overhead=storage_overhead)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=PEERS)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--report", type=Path, required=True)
    parser.add_argument("--tls", action="store_true")
    add_directory_options(parser)
    arguments = parser.parse_args()
    options = RunOptions(arguments.programs, arguments.data_directory, None, arguments.tls, {})
    scenario = load_scenario(arguments.scenario)
    return 0 if run_on_testbed(scenario, options, arguments.report, partial(run_trial, arguments.peer))["passed"] else 1


if __name__ == "__main__":
    run_main(main)
