"""What the commands that run scenarios share."""

import argparse
import json
import os
import signal
import sys
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tools.scenario_file import Scenario, ScenarioError, parse_scenario

REPOSITORY = Path(__file__).resolve().parents[2]


def parse_setting(text: str) -> tuple[str, Any]:
    """Reads the value as TOML, or else as a string."""
    key, separator, value = text.partition("=")
    if not separator or not key.startswith(("node.", "headend.", "gateway.", "scenario.")):
        raise argparse.ArgumentTypeError(f"{text!r} is not node.KEY, headend.KEY, gateway.KEY or scenario.KEY=VALUE")
    try:
        return key, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return key, value


def override_scenario(scenario: Scenario, settings: dict[str, Any]) -> Scenario:
    root = {"scenario": json.loads(json.dumps(scenario.document))}
    for key, value in settings.items():
        *section_names, name = key.split(".")
        section = root
        for section_name in section_names:
            section = section.setdefault(section_name, {})
        section[name] = value
    return parse_scenario(root["scenario"])


def add_directory_option(parser: argparse.ArgumentParser, name: str, default: Path, description: str) -> None:
    parser.add_argument(name, type=Path, default=default, metavar="DIRECTORY", help=f"{description} (%(default)s)")


def add_program_option(parser: argparse.ArgumentParser) -> None:
    add_directory_option(parser, "--programs", REPOSITORY / "build/bin", "contains the Stripecast programs")


def add_directory_options(parser: argparse.ArgumentParser) -> None:
    add_directory_option(parser, "--data-directory", Path("/var/tmp"), "where the servers store their data for the run")
    add_program_option(parser)


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--tls", action="store_true", help="encrypt every connection")
    parser.add_argument(
        "--set",
        type=parse_setting,
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="override node.KEY, headend.KEY, gateway.KEY or scenario.KEY, such as scenario.seed=2; repeatable",
    )
    add_directory_options(parser)


def handle_termination(signal_number: int, _frame: object) -> None:
    """Acts once: timeout(1) signals both the process and its group, and a second interrupt would end the cleanup."""
    signal.signal(signal_number, signal.SIG_IGN)
    signal.raise_signal(signal.SIGINT)


def run_main(main: Callable[[], int]) -> None:
    """Exits with the result of `main`. Termination signals unwind it as Ctrl-C does, so that it cleans up."""
    for name in ("STRIPECAST_CLUSTER", "STRIPECAST_TOKEN"):  # They would direct the programs to the user's cluster.
        os.environ.pop(name, None)
    signal.signal(signal.SIGINT, signal.default_int_handler)
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, handle_termination)
    try:
        exit_code = main()
    except* (ScenarioError, OSError) as errors:  # A task group raises the errors of its tasks as a group.
        print(f"error: {errors.exceptions[0]}", file=sys.stderr)
        exit_code = 2
    except* KeyboardInterrupt:
        exit_code = 128 + signal.SIGINT
    sys.exit(exit_code)
