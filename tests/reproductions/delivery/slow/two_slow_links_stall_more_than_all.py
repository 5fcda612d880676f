"""Two slow links must stall no more viewers than the same slowdown of every link (promise 9).

A full group of four plays on about half of its links while no slot is excluded. The links of two nodes fall to 55%
for 24 s. The control slows all four links to that rate, which leaves less capacity. It needs root.
"""
import json
import os
import subprocess
import tempfile
from pathlib import Path

from local_cluster import BINARY_DIRECTORY, IS_CONTROL, check_setup, exit_with_result

GROUP_SIZE, LINK_MBIT, SLOW_LINK_MBIT, MAX_STALLED_SHARE, MAX_SWITCH_COUNT = 4, 40, 22, 0.05, 2

scenario = {
    "name": "two_slow_links",
    "seed": int(os.environ.get("REPRO_SEED", 7)),
    "duration_s": 34,
    "measure_from_s": 10,
    "cluster": {
        "groups": 1,
        "group_size": GROUP_SIZE,
        "spares": 0,
        "headends": 1,
        "link_mbit": LINK_MBIT,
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
        "count": 180,
        "ramp_s": 8,
        "zipf_exponent": 0.9,
        "session_mean_s": 3000,
        "seeks_per_minute": 0,
        "pauses_per_minute": 0,
        "slow_fraction": 0,
    },
    "events": [
        {"at_s": 10, "action": "throttle", "target": f"node:0.{slot}", "link_mbit": SLOW_LINK_MBIT, "for_s": 24}
        for slot in range(GROUP_SIZE if IS_CONTROL else 2)
    ],
    "expect": {"stalls_allowed": True},
}
with tempfile.TemporaryDirectory(prefix="stripecast-repro-") as directory:
    scenario_path, report_path, output_directory = (
        Path(directory, name) for name in ("scenario.json", "report.json", "output")
    )
    scenario_path.write_text(json.dumps(scenario))
    result = subprocess.run(
        [
            "scripts/run-scenario",
            scenario_path,
            "--report",
            report_path,
            "--keep",
            output_directory,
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
    lag_counts = [path.read_text().count("this node lags") for path in sorted(output_directory.glob("logs/node-*.log"))]
check_setup(report["max_play_delay_s"] < 0.5, f"the host is overloaded: max_play_delay_s={report['max_play_delay_s']}")
stalled_count, viewer_count, switch_count = (
    report["stalled_viewers"],
    round(report["viewers_mean"]),
    report["max_sender_switches"],
)
exit_with_result(
    stalled_count <= MAX_STALLED_SHARE * viewer_count and switch_count <= MAX_SWITCH_COUNT,
    f"at most {MAX_STALLED_SHARE:.0%} of the viewers to stall, with at most {MAX_SWITCH_COUNT} sender switches each",
    f"{stalled_count} of {viewer_count} stalled, max_sender_switches={switch_count}, lag_counts={lag_counts}",
)
