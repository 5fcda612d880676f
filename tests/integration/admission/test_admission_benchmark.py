"""The stand-in nodes of the admission benchmark still satisfy the head-ends."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.programs import REPOSITORY


def test_benchmark_holds_every_stream(tmp_path: Path) -> None:
    flags = ["--groups=2", "--headends=1", "--titles=20", "--streams=40", "--rate=40", "--resumes=4", "--max-streams=1"]
    command = [sys.executable, "-m", "tools.benchmark.admission", str(tmp_path), *flags]
    report = json.loads(subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, check=True).stdout)
    assert report["held_streams"] == 40


@pytest.mark.isolated
@pytest.mark.long
def test_accounts_benchmark_lists_every_position_in_each_phase(tmp_path: Path) -> None:
    flags = ["--groups=5", "--headends=2", "--gateways=1", "--titles=20", "--accounts-per-group=200"]
    command = [sys.executable, "-m", "tools.benchmark.accounts", str(tmp_path), *flags, "--rate=10", "--phase-s=7"]
    lines = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, check=True).stdout.splitlines()
    reports = [json.loads(line) for line in lines]
    assert [report["phase"] for report in reports] == ["healthy", "group_down", "headend_killed"]
    assert all(report["list_count"] >= 10 and not report["errors"] for report in reports), reports
