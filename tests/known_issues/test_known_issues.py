"""Runs the script of each open bug in `cases`; the README's known issues describe them.

A script starts its own cluster, and exits with status 1 while its bug exists, 0 if the bug has not shown, and 2 after a
setup failure. With `--control`, it omits the trigger. Many depend on a race, so a pass is no failure. A fix
moves its case into the tests of its feature, and deletes the script.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.isolation import KnownIssue, make_isolated_command
from tests.support.programs import PROGRAM_DIRECTORY, REPOSITORY

TIMEOUT_S = 900
# These take minutes, or measure times that need idle cores.
SLOW_CASE_NAMES = {
    "admission_wait",
    "extended_window_stalls_all_viewers_at_former_end",
    "loaders_stall_beside_two_stuttering_nodes",
    "position_checkpoint_waits_behind_ingest",
}
CASES = [
    pytest.param(path, id=path.stem, marks=[pytest.mark.slow] * (path.stem in SLOW_CASE_NAMES))
    for path in sorted(Path(__file__).with_name("cases").glob("*.py"))
]


@pytest.mark.xfail(raises=KnownIssue, strict=False)
@pytest.mark.parametrize("path", CASES)
def test_known_issue(path):
    result = subprocess.run(
        make_isolated_command(sys.executable, "-B", path),
        env=os.environ | {"PYTHONPATH": str(REPOSITORY)},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    # Python also exits with status 1 after a failed import, but without this line.
    result_line = result.stdout.strip().rpartition("\n")[2]
    assert result.returncode in (0, 1) and result_line.startswith("expected "), result.stdout + result.stderr
    if result.returncode == 1:
        raise KnownIssue(result_line)


@pytest.mark.slow
@pytest.mark.xfail(raises=KnownIssue, strict=False)
@pytest.mark.parametrize("path", sorted((REPOSITORY / "scenarios" / "open").glob("*.json")), ids=lambda path: path.stem)
def test_open_scenario(path, tmp_path):
    """These run in real time, some at full size, so run one at a time."""
    options = ["--tls", "--programs", PROGRAM_DIRECTORY, "--report", tmp_path / "report.json"]
    subprocess.run([REPOSITORY / "scripts" / "run-scenario", path, *options], stdout=subprocess.DEVNULL)
    if not json.loads((tmp_path / "report.json").read_text())["passed"]:
        raise KnownIssue(f"see {tmp_path / 'report.json'}")
