"""Runs the programs under test: those in $STRIPECAST_PROGRAM_DIRECTORY, by default build/bin."""

import os
import subprocess
from pathlib import Path


REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM_DIRECTORY = Path(os.environ.get("STRIPECAST_PROGRAM_DIRECTORY", REPOSITORY / "build" / "bin")).resolve()


def make_command(*arguments: object, program: str = "stripecast") -> list[str]:
    return [str(PROGRAM_DIRECTORY / program), *map(str, arguments)]


def compile_preload_library(source_name: str, output_directory: Path, *flags: str) -> str:
    """Compiles a source file of this directory, and returns the value for LD_PRELOAD."""
    library_path = (output_directory / source_name).with_suffix(".so")
    source_path = Path(__file__).with_name(source_name)
    subprocess.run(["g++", "-shared", "-fPIC", *flags, source_path, "-o", library_path], check=True)
    return str(library_path)


def run_program(
    *arguments: object, program: str = "stripecast", check: bool = True, timeout_s: float = 180
) -> subprocess.CompletedProcess[str]:
    """Captures the output as text. With `check`, an exit status other than 0 fails the test."""
    command = make_command(*arguments, program=program)
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout_s)
    assert not check or result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr}"
    assert "Sanitizer" not in result.stderr, result.stderr
    return result


def run_command(*arguments):
    """Returns the standard output as bytes, and raises unless the exit status is 0."""
    result = subprocess.run(list(map(str, arguments)), stdin=subprocess.DEVNULL, capture_output=True)
    assert result.returncode == 0, f"{result.args}: {result.stderr.decode(errors='replace')}"
    return result.stdout
