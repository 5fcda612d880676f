"""After a double fault, a full group admits no new viewer while admitted ones are still stalled (promise 5;
docs/admission.md).

Two nodes of a group of four die and return after 10 s. In the control, the group has five nodes, so that its survivors
are a majority and can suspect both. It needs root.
"""
import json
import os
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, check_setup, exit_with_result

MAX_ADMISSION_COUNT = 5

scenario = {
    "name": "small_group_double_fault",
    "seed": int(os.environ.get("REPRO_SEED", 7)),
    "duration_s": 31,
    "measure_from_s": 10,
    "cluster": {
        "groups": 1,
        "group_size": 5 if IS_CONTROL else 4,
        "spares": 0,
        "headends": 1,
        "link_mbit": 40,
        "metadata_members": 1,
    },
    "library": {
        "titles": 8,
        "duration_s": [100, 120],
        "bitrate_mbit": [0.6, 1.0],
        "vbr_peak_ratio": 1.9,
        "scene_s": 14,
    },
    "viewers": {
        "count": 240,
        "ramp_s": 8,
        "zipf_exponent": 0.9,
        "session_mean_s": 60,
        "seeks_per_minute": 0,
        "pauses_per_minute": 0,
        "slow_fraction": 0,
    },
    "events": [
        {"at_s": at_s, "action": action, "target": f"node:0.{slot}"}
        for at_s, action in ((12, "kill"), (22, "restart"))
        for slot in (0, 1)
    ],
    "expect": {"stalls_allowed": True},
}
with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
    scenario_path, report_path = Path(directory, "scenario.json"), Path(directory, "report.json")
    scenario_path.write_text(json.dumps(scenario))
    result = subprocess.run(
        [
            "scripts/run-scenario",
            scenario_path,
            "--report",
            report_path,
            "--programs",
            BINARY_DIRECTORY,
            "--data-directory",
            directory,
        ],
        capture_output=True,
        text=True,
        env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"},
    )
    check_setup(report_path.exists(), f"no report: {result.stderr[-500:]}")
    report = json.loads(report_path.read_text())
check_setup(report["stalled_viewers"] > 0, "no viewer stalled")
exit_with_result(
    report["admissions_during_stalls"] <= MAX_ADMISSION_COUNT,
    f"at most {MAX_ADMISSION_COUNT} admissions while viewers are stalled",
    f"{report['admissions_during_stalls']}, with stalled_viewers={report['stalled_viewers']}"
    f" and last_stall_end_s={report['last_stall_end_s']:.1f}",
)
