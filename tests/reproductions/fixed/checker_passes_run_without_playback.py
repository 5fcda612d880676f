"""tools.checker passes fault scenarios although every viewer is refused and no unit is played.

Expected: the checker fails that history for each file in scenarios/faults. This script needs no cluster.
"""
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, check_setup, exit_with_result, log_message, run_command

scenario_paths = sorted(Path("scenarios/faults").glob("*.json"))
check_setup(scenario_paths, "no scenario in scenarios/faults")
passed_scenarios = []
for scenario_path in scenario_paths:
    scenario = json.loads(scenario_path.read_text())
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        shutil.copy(scenario_path, directory / "scenario.json")
        run_command(
            BINARY_DIRECTORY / "stripecast-load",
            "checksums",
            "scenarios/ci/small_node_loss.json",
            "-o",
            directory / "library.bin",
        )
        lines = ["stripecast-history 1"]
        for viewer in range(scenario["viewers"]["count"]):
            lines += [f"1000000 {viewer}.0 request 0 0 0", f"1000000 {viewer}.0 refused no capacity"]
        (directory / "histories").mkdir()
        (directory / "histories/0.log").write_text(
            "\n".join([*lines, f"{int(scenario['duration_s'] * 1e6)} - finish\n"])
        )
        result = subprocess.run(
            [sys.executable, "-B", "-m", "tools.checker", directory], capture_output=True, text=True
        )
        check_setup("Traceback" not in result.stderr, f"tools.checker on {scenario_path}: {result.stderr}")
        if result.returncode == 0:
            passed_scenarios.append(scenario_path.name)
log_message(f"passed_scenarios={passed_scenarios}")
exit_with_result(
    not passed_scenarios, "0 scenarios that pass without playback", f"{len(passed_scenarios)} of {len(scenario_paths)}"
)
