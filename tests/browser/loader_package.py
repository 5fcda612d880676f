"""Installs the loader as its users do: from the packed tarball."""

import shutil
import subprocess
from pathlib import Path

from tests.support.programs import REPOSITORY

WEB_DIRECTORY = REPOSITORY / "web"


def run_npm(directory: Path, *arguments: object) -> str:
    command = ["npm", "--offline", "--no-audit", "--no-fund", "--no-update-notifier", *map(str, arguments)]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_loader(directory: Path) -> Path:
    """Builds the package in `directory`/loader, and returns a project that has it and the three libraries."""
    shutil.copytree(WEB_DIRECTORY / "loader", directory / "loader", ignore=shutil.ignore_patterns("dist"))
    for name in ("node_modules", "tsconfig.json"):
        (directory / name).symlink_to(WEB_DIRECTORY / name)
    tarball_name = run_npm(directory / "loader", "pack").split()[-1]
    project = directory / "project"
    project.mkdir()
    (project / "package.json").write_text('{"type": "module"}')
    run_npm(project, "install", directory / "loader" / tarball_name)
    for name in ("hls.js", "dashjs", "shaka-player"):
        (project / "node_modules" / name).symlink_to(WEB_DIRECTORY / "node_modules" / name)
    return project
