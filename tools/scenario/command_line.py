"""What the commands that run scenarios share."""

import argparse
import os
import signal
import sys
from collections.abc import Callable
from pathlib import Path

from tools.scenario_file import ScenarioError

REPOSITORY = Path(__file__).resolve().parents[2]


def add_directory_options(parser: argparse.ArgumentParser) -> None:
    for name, default, description in (
        ("--data-directory", Path("/var/tmp"), "where the servers store their data for the run"),
        ("--programs", REPOSITORY / "build/bin", "contains the Stripecast programs"),
    ):
        parser.add_argument(name, type=Path, default=default, metavar="DIRECTORY", help=f"{description} (%(default)s)")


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
        sys.exit(main())
    except (ScenarioError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    except KeyboardInterrupt:
        sys.exit(128 + signal.SIGINT)
