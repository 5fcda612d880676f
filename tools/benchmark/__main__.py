"""Finds the stall-free capacity of Stripecast, MinIO and nginx through a kill, a silent cut and a 4 s pause."""

import argparse
import asyncio
import json
import math
import os
import sys
from pathlib import Path
from typing import Any

from tools.benchmark.peer_trial import add_openssl_option
from tools.scenario.command_line import REPOSITORY, add_directory_options, run_main
from tools.scenario.processes import read_log_tail, start_process, wait_for_exit
from tools.scenario.testbed import print_progress
from tools.scenario_file import ScenarioError, load_scenario

Report = dict[str, Any]

FAULTS: dict[str, dict[str, Any]] = {
    "kill": {"action": "kill"},
    "cut": {"action": "partition"},
    "pause": {"action": "pause", "for_s": 4},
}
# The first viewer count of each search. Stripecast is offered more than its links carry, and admits what it can serve.
FIRST_COUNTS = {
    "stripecast": {"kill": 800, "cut": 800, "pause": 800},
    "minio": {"kill": 340, "cut": 150, "pause": 40},
    "nginx": {"kill": 660, "cut": 660, "pause": 720},
}
COUNT_STEP = 20
BASE_LINK_MBIT = 400  # The counts above scale with the link rate.
SEEDS = (1, 2, 3)
COLUMN_DIGITS = {
    "viewers_mean": 0,
    "link_efficiency": 3,
    "min_slack_s": 2,
    "storage_overhead": 2,
    "server_gbit_per_cpu_s": 1,
}


class CapacitySearch:
    def __init__(self, arguments: argparse.Namespace, system: str, fault: str, job_limit: asyncio.Semaphore) -> None:
        self._arguments = arguments
        self._system = system
        self._fault = fault
        self._job_limit = job_limit
        self._reports: dict[int, list[Report]] = {}

    async def measure_capacity(self) -> str:
        """Raises the count while all seeds pass, then lowers it until they do. Returns a table row."""
        scale = self._arguments.link_mbit / BASE_LINK_MBIT
        count, step = round(scale * FIRST_COUNTS[self._system][self._fault]), math.ceil(scale * COUNT_STEP)
        while await self._passes_trials(count) and not self._reports[count][0]["refusal_count"]:
            count += step
        while count and not await self._passes_trials(count):
            count -= min(step, math.ceil(count / 2))
        cells = [self._system, self._fault, str(count)]
        for key, digits in COLUMN_DIGITS.items():
            cells.append(" / ".join(f"{report[key]:.{digits}f}" for report in self._reports.get(count, [])))
        return f"| {' | '.join(cells)} |"

    async def _passes_trials(self, count: int) -> bool:
        async def run_limited_trial(seed: int) -> Report:
            async with self._job_limit:
                return await self._run_trial(count, seed)

        if count not in self._reports:
            self._reports[count] = await asyncio.gather(*map(run_limited_trial, SEEDS))
        return all(report["passed"] for report in self._reports[count])

    async def _run_trial(self, count: int, seed: int) -> Report:
        """Reuses the report of an earlier invocation if the output directory has it."""
        scheme = "https" if self._arguments.tls else "http"
        openssl_directory = self._system == "nginx" and self._arguments.openssl_library_directory
        scheme += "-other-openssl" if openssl_directory else ""
        name = f"{self._system}-{scheme}-{self._arguments.link_mbit}-{self._fault}-{count}-{seed}"
        scenario_path, report_path, log_path = (
            self._arguments.output / f"{name}.{suffix}" for suffix in ("scenario.json", "json", "log")
        )
        if not report_path.exists():
            document = load_scenario(REPOSITORY / "scenarios/benchmark.json").document
            document.update(name=name, seed=seed)
            document["viewers"]["count"] = count
            document["cluster"]["link_mbit"] = self._arguments.link_mbit
            (event,) = document["events"]
            event |= FAULTS[self._fault] | {"target": f"node:0.{seed}"}
            if self._fault == "cut":
                event["for_s"] = document["duration_s"] - event["at_s"]
            scenario_path.write_text(json.dumps(document))
            runner = (
                ["tools.scenario", "--set=node.disk_mib_s=6000"]
                if self._system == "stripecast"
                else ["tools.benchmark.peer_trial", self._system]
            )
            flags = [f"--programs={self._arguments.programs}", f"--data-directory={self._arguments.data_directory}"]
            flags += [f"--openssl-library-directory={openssl_directory}"] if openssl_directory else []
            flags += ["--tls"] if self._arguments.tls else []
            command = [sys.executable, "-m", *runner, scenario_path, f"--report={report_path}", *flags]
            await wait_for_exit(start_process(command, log_path))
        if not report_path.exists():
            raise ScenarioError(f"trial {name} did not finish:\n{read_log_tail(log_path)}")
        report: Report = json.loads(report_path.read_text())
        print_progress(f"{name}: {report['viewers_mean']:.0f} viewers, failures: {report['failures']}")
        return report


async def run_searches(arguments: argparse.Namespace) -> list[str]:
    job_limit = asyncio.Semaphore(arguments.jobs)
    searches = [
        CapacitySearch(arguments, system, fault, job_limit)
        for system in arguments.systems
        for fault in arguments.faults
    ]
    return list(await asyncio.gather(*(search.measure_capacity() for search in searches)))


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/benchmark", description=__doc__)
    parser.add_argument(
        "output", type=Path, help="the directory for the trials' reports; finished trials are not repeated"
    )
    parser.add_argument("--systems", nargs="+", choices=FIRST_COUNTS, default=list(FIRST_COUNTS))
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument(
        "--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 4), help="trials at once (%(default)s)"
    )
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True, help="use TLS and HTTPS")
    parser.add_argument("--link-mbit", type=int, default=BASE_LINK_MBIT, help="with 10000, also give --jobs 1")
    add_openssl_option(parser)
    add_directory_options(parser)
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    rows = asyncio.run(run_searches(arguments))
    print(
        f"| System | Fault | Offered | {' | '.join(COLUMN_DIGITS)} |",
        "|---" * (3 + len(COLUMN_DIGITS)) + "|",
        *rows,
        sep="\n",
    )
    return 0


if __name__ == "__main__":
    run_main(main)
