"""Creates the directory that a machine needs to run its part without installing packages."""

import os
import re
import shutil
from pathlib import Path

from tools.scenario.command_line import REPOSITORY
from tools.scenario.configuration import create_secrets
from tools.scenario.processes import run_command
from tools.scenario_file import ScenarioError

# A bundle has the repository's layout, so that the runner finds its programs in the same way.
PROGRAM_PATH, LIBRARY_PATH, SECRETS_PATH = Path("build/bin"), Path("build/lib"), Path("secrets")
SOURCE_PATTERNS = ("tools/scenario_file.py", "tools/scenario/**/*.py", "tools/checker/*.py", "scenarios/**/*.json")
SCRIPT_PATH = "scripts/run-on-machines"
PRODUCT_PROGRAMS = ("stripecast", *(f"stripecast-{name}" for name in ("node", "headend", "gateway", "load")))
HEAP_PROBE = "libstripecast-heap-probe.so"
SYSTEM_PROGRAMS = ("etcd", "ip", "tc", "nft")
# These must match the machine's dynamic loader.
GLIBC_PATTERN = re.compile(r"(ld-linux.*|libc|libm|libdl|libpthread|librt|libresolv)\.so.*")


def find_system_program(name: str) -> Path:
    if path := shutil.which(name):
        return Path(path)
    raise ScenarioError(f"cannot bundle {name}: it is not on PATH; run scripts/install-packages run test")


def create_bundle(program_directory: Path, directory: Path) -> None:
    programs = [program_directory / name for name in (*PRODUCT_PROGRAMS, HEAP_PROBE)]
    programs += map(find_system_program, SYSTEM_PROGRAMS)
    libraries = set(map(Path, re.findall(r"=> (/.*) \(0x", run_command(["ldd", *programs]))))
    sources = {PROGRAM_PATH / path.name: path for path in programs}
    sources |= {LIBRARY_PATH / path.name: path for path in libraries if not GLIBC_PATTERN.fullmatch(path.name)}
    for pattern in (*SOURCE_PATTERNS, SCRIPT_PATH):
        sources |= {path.relative_to(REPOSITORY): path for path in REPOSITORY.glob(pattern)}
    directory.mkdir(parents=True)
    for name, source in sources.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, directory / name)
    create_secrets(program_directory, directory / SECRETS_PATH)


def activate_bundle() -> Path:
    """Makes child processes use the programs and libraries of the bundle that has this file. Returns its secrets."""
    if not (REPOSITORY / SECRETS_PATH).is_dir():
        raise ScenarioError(f"{REPOSITORY} is no bundle; create one with `bundle DIRECTORY`, and use its {SCRIPT_PATH}")
    os.environ["PATH"] = f"{REPOSITORY / PROGRAM_PATH}:{os.environ['PATH']}"
    os.environ["LD_LIBRARY_PATH"] = str(REPOSITORY / LIBRARY_PATH)
    return REPOSITORY / SECRETS_PATH
