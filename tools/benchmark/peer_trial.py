"""Runs a scenario on nginx or MinIO, with one server in place of each host of the slots' first holders."""

import argparse
import asyncio
import json
import math
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from tools.benchmark.peers import PORT, Minio, Nginx, Peer
from tools.checker.library import open_library
from tools.checker.observations import Observations
from tools.checker.report import validate_expectation
from tools.scenario.command_line import add_run_options, override_scenario, run_main
from tools.scenario.configuration import Configurator, RunOptions
from tools.scenario.fault_injector import FaultInjector
from tools.scenario.layout import plan_single_server_hosts
from tools.scenario.load_tool import VIEWER_STARTUP_S, LoadTool
from tools.scenario.processes import wait_until
from tools.scenario.run_record import ServerRecord, build_observations
from tools.scenario.sampler import Sampler
from tools.scenario.server import Server, measure_disk_bytes
from tools.scenario.testbed import Testbed, print_progress, run_on_testbed, time_phase
from tools.scenario_file import ClusterShape, Event, Scenario, ScenarioError, load_scenario

UNSUPPORTED_ACTIONS = ("corrupt", "fail_files", "slow_disk", "limit_cpu", "ingest", "revoke", "rolling_restart")


def reject_unsupported_features(scenario: Scenario) -> None:
    for event in scenario.events:
        if event.action in UNSUPPORTED_ACTIONS or event.disk != "keep":
            action = event.action if event.disk == "keep" else f"restart with disk={event.disk}"
            raise ScenarioError(f"cannot apply {action} at {event.at_s:g} s to a peer; remove the event")


def list_target_indexes(shape: ClusterShape, target: str) -> list[int]:
    """Returns the servers that stand for `target`. A peer has no spares, gateways, head-ends or etcd."""
    role, _, selector = target.partition(":")
    host_count = shape.holder_host_count
    if role == "node":
        return sorted({(group * shape.group_size + slot) % host_count for group, slot in shape.list_slots(selector)})
    return [index for index in range(host_count) if role == "all" or (role == "host" and index == int(selector))]


class PeerTrial:
    def __init__(self, create_peer: Callable[[list[Server], Configurator], Peer], testbed: Testbed) -> None:
        shape = testbed.scenario.cluster
        self._testbed = testbed
        self._servers = testbed.add_servers(plan_single_server_hosts("node", shape.holder_host_count, shape.link_mbit))
        configurator = Configurator(shape, testbed.options, testbed.workspace / "configuration")
        self._peer = create_peer(self._servers, configurator)
        flags = ["--servers", *(server.get_endpoint(PORT) for server in self._servers), *self._peer.store_flags]
        flags += ["--tls=always", f"--ca-file={configurator.ca_file}"] if configurator.ca_file else []
        self._load = LoadTool(testbed, flags)
        self._record = ServerRecord()
        self._sampler = Sampler(testbed, self._record, self._get_time)
        self._injector = FaultInjector(testbed, lambda entry: None, self._get_time)  # No fault excuses a stall.
        self._start_unix_s = 0.0

    async def run_phases(self) -> Observations:
        testbed = self._testbed
        for server in self._servers:
            server.command = self._peer.configure_server(server)
            server.start_process()
        with time_phase("upload"):
            await self._load.write_checksums()
            await self._peer.prepare_upload()
            await wait_until(self._upload_library, "the library has full redundancy")
        overhead = measure_disk_bytes(self._servers) / open_library(testbed.directory.library).compute_total_length()
        await self._load.prepare_viewers("play-segments", f"--progress-timeout={self._peer.progress_timeout_s}")
        with time_phase("viewers"):
            await self._run_timeline()
        observations = build_observations(testbed.scenario.cluster, testbed.options.uses_tls, [], [self._record], None)
        return replace(observations, storage_overhead=overhead, gateway_links_mbit=0)

    def _get_time(self) -> float:
        return time.time() - self._start_unix_s

    async def _upload_library(self) -> bool:
        await self._load.upload_segments()
        return self._peer.has_full_redundancy()

    async def _run_timeline(self) -> None:
        scenario = self._testbed.scenario
        self._start_unix_s = time.time() + VIEWER_STARTUP_S
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._load.run_viewers(self._start_unix_s))
            event_tasks = [tasks.create_task(self._run_event(event)) for event in scenario.events]
            for sample_time in [*range(math.ceil(scenario.duration_s)), scenario.duration_s]:
                await asyncio.sleep(sample_time - self._get_time())
                self._sampler.sample_counters()
            for task in event_tasks:
                task.cancel()
        self._sampler.compute_figures()
        self._record.crashed_servers = [server.name for server in self._servers if server.has_crashed()]

    async def _run_event(self, event: Event) -> None:
        await asyncio.sleep(event.at_s - self._get_time())
        servers = [self._servers[index] for index in list_target_indexes(self._testbed.scenario.cluster, event.target)]
        note = " (the peer has no such server)" if event.target and not servers else ""
        print_progress(f"  {self._get_time():6.1f} s: {event.action} {event.target}{note}")
        if servers:
            await self._injector.apply_event("", event, servers)
        elif event.action == "congest":
            await self._load.congest_paths(event)


def add_openssl_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--openssl-library-directory", type=Path, metavar="DIRECTORY", help="contains another libssl.so.3 for nginx"
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.benchmark.peer_trial", description=__doc__)
    parser.add_argument("peer", choices=("nginx", "minio"))
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--report", type=Path, required=True)
    add_openssl_option(parser)
    add_run_options(parser)
    arguments = parser.parse_args()
    if server_keys := [key for key, _ in arguments.set if not key.startswith("scenario.")]:
        parser.error(f"--set {server_keys[0]} does not apply to {arguments.peer}; only scenario.KEY does")
    options = RunOptions(arguments.programs, arguments.data_directory, None, arguments.tls, {})
    scenario = override_scenario(load_scenario(arguments.scenario), dict(arguments.set))
    # The key makes the titles fragmented MP4, which the players of static files need.
    scenario = override_scenario(scenario, {"scenario.library.audio_tracks": scenario.audio_track_count})
    reject_unsupported_features(scenario)
    validate_expectation(scenario)
    nginx = partial(Nginx, openssl_directory=arguments.openssl_library_directory)
    create_trial = partial(PeerTrial, nginx if arguments.peer == "nginx" else Minio)
    arguments.report.parent.mkdir(parents=True, exist_ok=True)
    report = run_on_testbed(scenario, options, arguments.report, lambda testbed: create_trial(testbed).run_phases())
    print(json.dumps(report))
    return 0 if report["passed"] else 1


if __name__ == "__main__":
    run_main(main)
