"""Runs a scenario on real processes and kernel-shaped links. Needs root. Exits 0 only if the scenario passed."""

import argparse
import json
from dataclasses import replace
from pathlib import Path
from typing import Any

from tools.checker.report import validate_expectation
from tools.scenario.capacity_search import find_capacity
from tools.scenario.command_line import add_run_options, override_scenario, run_main
from tools.scenario.configuration import RunOptions
from tools.scenario.features import reject_missing_features
from tools.scenario.scenario_run import ScenarioRun
from tools.scenario.testbed import print_progress, run_on_testbed
from tools.scenario_file import Scenario, ScenarioError, load_scenario


def run_scenario(scenario: Scenario, options: RunOptions, report_path: Path) -> dict[str, Any]:
    return run_on_testbed(scenario, options, report_path, lambda testbed: ScenarioRun(testbed).run_phases())


def run_capacity_search(scenario: Scenario, options: RunOptions, report_path: Path) -> dict[str, Any]:
    """Returns the report of the best trial. Each trial's files have its viewer count in their names."""
    if scenario.measure_from_s == scenario.duration_s:
        raise ScenarioError(f"--find-capacity needs a measure_from_s below duration_s={scenario.duration_s}")
    reports: dict[int, dict[str, Any]] = {}

    def measure_viewers(count: int) -> int | None:
        report = reports[count] = run_scenario(
            override_scenario(scenario, {"scenario.viewers.count": count}),
            replace(options, output_directory=options.output_directory and options.output_directory / str(count)),
            report_path.with_suffix(f".{count}.json"),
        )
        print_progress(f"{count} viewers offered, {report['viewers_mean']:.0f} served, failures: {report['failures']}")
        # These two bounds fail because of too few viewers, not too many.
        if any(not failure.startswith(("viewers_mean", "link_efficiency")) for failure in report["failures"]):
            return None
        return round(report["viewers_mean"]) if report["refusal_count"] else count

    count = find_capacity(measure_viewers, scenario.viewer_count)
    report = reports[count or 1] | {"offered_viewers": count}
    report["capacity_viewers"] = round(report["viewers_mean"]) if count else 0
    report_path.write_text(json.dumps(report, indent=2) + "\n")
    return report


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="scripts/run-scenario", description=__doc__)
    parser.add_argument("scenario", type=Path, metavar="FILE")
    parser.add_argument(
        "--report", type=Path, required=True, metavar="FILE", help="a time series and plot go beside it"
    )
    parser.add_argument("--find-capacity", action="store_true", help="search for the most viewers that pass")
    parser.add_argument("--keep", type=Path, metavar="DIRECTORY", help="a new directory for the logs and histories")
    add_run_options(parser)
    return parser


def main() -> int:
    parser = create_parser()
    arguments = parser.parse_args()
    if arguments.keep and arguments.keep.exists():
        parser.error(f"--keep {arguments.keep} already exists")
    output_directory = arguments.keep and arguments.keep.resolve()
    options = RunOptions(
        arguments.programs, arguments.data_directory, output_directory, arguments.tls, dict(arguments.set)
    )
    scenario = override_scenario(load_scenario(arguments.scenario), options.settings)
    reject_missing_features(scenario)
    validate_expectation(scenario)
    arguments.report.parent.mkdir(parents=True, exist_ok=True)
    report = (run_capacity_search if arguments.find_capacity else run_scenario)(scenario, options, arguments.report)
    print(json.dumps(report))
    return 0 if report["passed"] else 1


if __name__ == "__main__":
    run_main(main)
