"""The stand-in nodes of the admission benchmark still satisfy the head-ends."""

import json
import subprocess
import sys
from pathlib import Path

from tests.support.programs import REPOSITORY


def test_benchmark_holds_every_stream(tmp_path: Path) -> None:
    flags = ["--groups=2", "--headends=1", "--titles=20", "--streams=40", "--rate=40", "--resumes=4", "--max-streams=1"]
    command = [sys.executable, "-m", "tools.benchmark.admission", str(tmp_path), *flags]
    report = json.loads(subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, check=True).stdout)
    assert report["held_streams"] == 40
