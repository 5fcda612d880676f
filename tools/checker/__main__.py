"""Checks recorded viewer histories against the promises and prints the report. Exits 0 only if it passed."""

import argparse
import json
import sys
from pathlib import Path

from tools.checker.run_directory import RunDirectory, check_run
from tools.scenario_file import ScenarioError


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tools.checker", description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="contains scenario.json, library.bin, histories/ and optionally observations.json"
    )
    try:
        report, summary = check_run(RunDirectory(parser.parse_args().directory))
    except ScenarioError as error:
        parser.exit(2, f"{error}\n")
    print(summary, file=sys.stderr)
    print(json.dumps(report, indent=2))
    return 0 if report["passed"] else 1


if __name__ == "__main__":
    sys.exit(main())
