"""Runs each script of the subdirectories in its own namespaces; see "Reproductions" in docs/testing.md."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.programs import REPOSITORY

SCRIPT_DIRECTORY = Path(__file__).parent
TIMEOUT_S = 600
SECOND_TRIGGERS = [
    "leads/unusable_certificate_replaces_valid_one.py --dns-address",
    "players/open_page_continues_in_new_film.py --shorter",
    "record/repeated_resume_drops_positions.py --same-grant",
    "storage/corrupt_disk_counts_as_rebuilt.py --restart",
    "storage/reinstatement_discards_newer_titles.py --kill",
    "storage/verify_misses_lost_data.py --overwrite",
]
# These run last, beside the remaining long scripts.
QUICK_DIRECTORIES = ("ingest/", "media/", "renditions/", "segments/")
# The end of the PID namespace ends every process that the script has left.
UNSHARE_COMMAND = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
UNSHARE_COMMAND += ["--map-root-user"] * (os.geteuid() != 0)


class BugReproduced(Exception):
    """The script's setup succeeded, and the result was not the expected one."""


def read_expected_failures():
    lines = (SCRIPT_DIRECTORY / "expected_failures.txt").read_text().splitlines()
    return {line for line in lines if line and not line.startswith("#")}


def list_commands():
    scripts = [str(path.relative_to(SCRIPT_DIRECTORY)) for path in SCRIPT_DIRECTORY.glob("*/*.py")]
    return sorted(scripts + SECOND_TRIGGERS, key=lambda command: (command.startswith(QUICK_DIRECTORIES), command))


def list_parameters():
    # Not strict, because a script that depends on a race can pass by chance.
    mark, expected_failures = pytest.mark.xfail(raises=BugReproduced, reason="known issue"), read_expected_failures()
    return [pytest.param(command, marks=[mark] * (command in expected_failures)) for command in list_commands()]


@pytest.mark.parametrize("command", list_parameters())
def test_script_gets_expected_result(command, tmp_path):
    script, *options = command.split()
    shell_command = ["sh", "-c", 'ip link set lo up && "$@"; exit', "sh"]
    environment = {"PYTHONPATH": f"{SCRIPT_DIRECTORY}:{REPOSITORY}", "REPRO_LOG_DIRECTORY": str(tmp_path)}
    result = subprocess.run(
        [*UNSHARE_COMMAND, *shell_command, sys.executable, "-B", SCRIPT_DIRECTORY / script, *options],
        cwd=REPOSITORY,
        env=os.environ | environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        timeout=TIMEOUT_S,
    )
    # Python also exits with status 1 after a syntax error, but without a result line.
    has_result = result.stdout.strip().rpartition("\n")[2].startswith("expected ")
    assert result.returncode in (0, 1) and has_result, f"setup failed with status {result.returncode}: {result.stdout}"
    if result.returncode == 1:
        raise BugReproduced(result.stdout)


def test_expected_failures_name_existing_scripts():
    assert read_expected_failures() <= set(list_commands())
