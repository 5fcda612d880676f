"""Runs scenarios in parallel. Needs root. Exits 0 only if all passed. Other options go to scripts/run-scenario."""

import argparse
import asyncio
import json
import math
import os
import sys
from dataclasses import dataclass
from pathlib import Path

from tools.scenario.command_line import run_main
from tools.scenario.load_sizing import estimate_peak_mbit
from tools.scenario.processes import read_log_tail, start_process, wait_for_exit
from tools.scenario_file import Scenario, load_scenario

# What servers and viewers together handle on one core, with TLS and room for bursts.
MBIT_PER_CORE, VIEWERS_PER_CORE, HANDSHAKES_PER_CORE_S = 700, 700, 500
# Viewers that connect at once should all have their connections after this time.
MIN_BURST_S = 2


@dataclass(frozen=True)
class Trial:
    path: Path
    name: str
    seed: int
    core_count: int
    duration_s: float


def estimate_peak_handshake_rate(scenario: Scenario) -> float:
    bursts: list[tuple[float, float]] = [(scenario.viewer_count, scenario.document["viewers"]["ramp_s"])]
    for event in scenario.document.get("events", []):
        if event["action"] == "flash_crowd":
            bursts.append((event["count"], event["over_s"]))
        elif event["action"] == "reconnect":
            bursts.append((event["fraction"] * scenario.offered_viewer_count, 0))
    return scenario.cluster.group_size * max(count / max(duration_s, MIN_BURST_S) for count, duration_s in bursts)


def estimate_core_count(scenario: Scenario) -> int:
    load = max(estimate_peak_mbit(scenario) / MBIT_PER_CORE, scenario.offered_viewer_count / VIEWERS_PER_CORE)
    load += estimate_peak_handshake_rate(scenario) / HANDSHAKES_PER_CORE_S
    return max(2, math.ceil(load), scenario.cluster.node_cores + scenario.cluster.gateway_cores + 1)


def list_trials(paths: list[Path], seed_count: int, repeat_count: int) -> list[Trial]:
    """Returns the largest and longest first."""
    trials = []
    for path in (file for path in paths for file in (sorted(path.glob("*.json")) if path.is_dir() else [path])):
        scenario = load_scenario(path)
        core_count = min(estimate_core_count(scenario), len(os.sched_getaffinity(0)))
        for index in range(seed_count * repeat_count):
            seed = scenario.seed + index % seed_count
            trials.append(Trial(path, f"{path.stem}-{index}", seed, core_count, scenario.duration_s))
    return sorted(trials, key=lambda trial: (-trial.core_count, -trial.duration_s))


class SuiteRun:
    """Gives each trial cores of its own, so that one's ingest or overload does not stall another's viewers."""

    def __init__(self, output_directory: Path, runner_flags: list[str]) -> None:
        self._output_directory = output_directory
        self._runner_flags = runner_flags
        self._free_cores: asyncio.Queue[int] = asyncio.Queue()
        for core in sorted(os.sched_getaffinity(0)):
            self._free_cores.put_nowait(core)

    async def run_trials(self, trials: list[Trial]) -> list[bool]:
        results = []
        async with asyncio.TaskGroup() as tasks:
            for trial in trials:
                cores = [await self._free_cores.get() for _ in range(trial.core_count)]
                results.append(tasks.create_task(self._run_trial(trial, cores)))
        return [task.result() for task in results]

    async def _run_trial(self, trial: Trial, cores: list[int]) -> bool:
        report_path, log_path = (self._output_directory / f"{trial.name}.{suffix}" for suffix in ("json", "log"))
        report_path.unlink(missing_ok=True)
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-m", "tools.scenario"]
        command += [str(trial.path), f"--report={report_path}", f"--set=scenario.seed={trial.seed}"]
        command += [flag.replace("{name}", trial.name) for flag in self._runner_flags]
        exit_code = await wait_for_exit(start_process(command, log_path))
        for core in cores:
            self._free_cores.put_nowait(core)
        failures = (
            json.loads(report_path.read_text())["failures"] if report_path.exists() else [read_log_tail(log_path)]
        )
        print("FAIL" if exit_code else "PASS", trial.name, "; ".join(failures), flush=True)
        return exit_code == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/run-scenarios", description=__doc__, allow_abbrev=False)
    parser.add_argument("paths", type=Path, nargs="+", metavar="FILE_OR_DIRECTORY")
    parser.add_argument("--output", type=Path, required=True, metavar="DIRECTORY", help="receives reports and logs")
    parser.add_argument("--seeds", type=int, default=1, help="run each file with this many seeds, from its own upward")
    parser.add_argument("--repeat", type=int, default=1, help="run each seed this many times")
    arguments, runner_flags = parser.parse_known_args()
    trials = list_trials(arguments.paths, arguments.seeds, arguments.repeat)
    if not trials:
        parser.error("the arguments select no run")
    arguments.output.mkdir(parents=True, exist_ok=True)
    results = asyncio.run(SuiteRun(arguments.output, runner_flags).run_trials(trials))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    run_main(main)
