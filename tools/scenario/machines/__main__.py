"""Runs a scenario on separate machines."""

import argparse
import json
from pathlib import Path

from tools.checker.report import validate_expectation
from tools.scenario.command_line import add_program_option, add_run_options, override_scenario, run_main
from tools.scenario.configuration import RunOptions
from tools.scenario.features import reject_missing_features
from tools.scenario.machines.assignment import assign_machines, load_addresses
from tools.scenario.machines.bundle import activate_bundle, create_bundle
from tools.scenario.machines.machine_record import RunParameters
from tools.scenario.machines.machine_run import run_machine
from tools.scenario.machines.merge import merge_results
from tools.scenario_file import Scenario, load_scenario


def load_runnable_scenario(arguments: argparse.Namespace) -> Scenario:
    scenario = override_scenario(load_scenario(arguments.scenario), dict(arguments.set))
    reject_missing_features(scenario)
    validate_expectation(scenario)
    return scenario


def handle_bundle(arguments: argparse.Namespace) -> int:
    create_bundle(arguments.programs, arguments.directory)
    return 0


def handle_plan(arguments: argparse.Namespace) -> int:
    for machine in assign_machines(load_runnable_scenario(arguments), load_addresses(arguments.addresses)):
        print(f"{machine}:", *machine.host.server_names, *(f"shard-{index}" for index in machine.shard_indexes))
    return 0


def handle_run(arguments: argparse.Namespace) -> int:
    settings = dict(arguments.set)
    parameters = RunParameters(
        scenario=load_runnable_scenario(arguments).document,
        addresses=load_addresses(arguments.addresses),
        start_unix_s=arguments.start_time,
        read_back_s=arguments.read_back_s,
        uses_tls=arguments.tls,
        shapes_links=not arguments.physical_links,
        settings=settings,
    )
    options = RunOptions(arguments.programs, arguments.data_directory, None, arguments.tls, settings, activate_bundle())
    run_machine(parameters, options, arguments.output.resolve())
    return 0


def handle_merge(arguments: argparse.Namespace) -> int:
    activate_bundle()
    arguments.report.parent.mkdir(parents=True, exist_ok=True)
    report = merge_results(arguments.directory, arguments.faults, arguments.programs, arguments.report)
    print(json.dumps(report))
    return 0 if report["passed"] else 1


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="scripts/run-on-machines", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    bundle = commands.add_parser("bundle", help="create the directory that every machine gets, with new secrets")
    plan = commands.add_parser("plan", help="print what each address runs")
    run = commands.add_parser("run", help="run this machine's part; needs root")
    merge = commands.add_parser("merge", help="check the results of all machines; exits 0 only if the scenario passed")
    for command, handler in ((bundle, handle_bundle), (plan, handle_plan), (run, handle_run), (merge, handle_merge)):
        command.set_defaults(handler=handler)

    bundle.add_argument("directory", type=Path, metavar="DIRECTORY")
    for command in (plan, run):
        command.add_argument("scenario", type=Path, metavar="FILE")
        command.add_argument("--addresses", type=Path, required=True, metavar="FILE", help="one machine on each line")
        add_run_options(command)
    run.add_argument("--start-time", type=int, required=True, metavar="UNIX_S", help="when the viewers start")
    run.add_argument("--output", type=Path, required=True, metavar="DIRECTORY", help="receives the results")
    run.add_argument("--read-back-s", type=int, default=120, help="how long servers outlast the viewers (%(default)s)")
    run.add_argument("--physical-links", action="store_true", help="do not shape the links to the file's rates")
    merge.add_argument("directory", type=Path, metavar="DIRECTORY", help="has each machine's results, at any depth")
    merge.add_argument("--report", type=Path, required=True, metavar="FILE")
    merge.add_argument("--faults", type=Path, metavar="FILE", help="declares the faults that the operator applied")
    for command in (bundle, merge):
        add_program_option(command)
    return parser


def main() -> int:
    arguments = create_parser().parse_args()
    return int(arguments.handler(arguments))


if __name__ == "__main__":
    run_main(main)
