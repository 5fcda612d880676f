"""Runs scenario files in the deterministic simulator, checks them like real runs and prints a line for each."""

import argparse
import copy
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, fields
from pathlib import Path
from typing import Any

from tools.checker.run_directory import RunDirectory, check_run
from tools.scenario.load_sizing import estimate_peak_mbit
from tools.scenario.processes import read_log_tail
from tools.scenario_file import Event, Scenario, ScenarioError, load_scenario, parse_scenario

# All rates are divided until a run stays within these limits. The number of viewers and all times are unchanged.
MAX_LIBRARY_MBIT = 4500
MAX_PLAYED_MBIT = 1000
RATE_KEYS = ("link_mbit", "downlink_mbit", "disk_mib_s")
COLUMNS = {
    "stalled": "stalled_viewers",
    "last_stall": "last_underrun_s",
    "stall_end": "last_stall_end_s",
    "admitted_in_stall": "admissions_during_stalls",
    "viewers": "viewers_mean",
    "efficiency": "link_efficiency",
    "min_slack": "min_slack_s",
    "start_p50": "start_wait_p50_s",
    "start_p99": "start_wait_p99_s",
    "seek_p99": "seek_wait_p99_s",
    "reconstructed": "reconstructed_units",
}


@dataclass(frozen=True)
class NetworkConditions:
    """What a scenario file cannot express."""

    silent_drops: bool = False
    max_round_trip_ms: float = 0
    loss_percent: float = 0
    queued_downlinks: bool = False


def is_supported(event: Event) -> bool:
    has_supported_target = not event.target or (event.target.startswith("node:") and not event.target.endswith("*"))
    return (
        has_supported_target
        and event.action not in ("corrupt", "fail_files", "ingest", "revoke", "rolling_restart")
        and event.disk != "stale"
    )


def list_unsupported_features(scenario: Scenario) -> list[str]:
    used_keys = {
        "viewers.players": scenario.http_player_fraction > 0,
        "cluster.nodes_per_host": scenario.cluster.nodes_per_host > 1,
        "library.replicas": scenario.replica_count > 1,
        "library.ladder": bool(scenario.ladder),
        "library.audio_tracks": scenario.audio_track_count > 0,
    }
    events = [f"{event.action} {event.target}" for event in scenario.events if not is_supported(event)]
    return [key for key, is_used in used_keys.items() if is_used] + events


def choose_scale(scenario: Scenario) -> float:
    mean_duration_s: float = sum(scenario.document["library"]["duration_s"]) / 2
    library_mbit = scenario.title_count * mean_duration_s * scenario.mean_bitrate_mbit
    return max(1, library_mbit / MAX_LIBRARY_MBIT, estimate_peak_mbit(scenario) / MAX_PLAYED_MBIT)


def scale_scenario(scenario: Scenario, scale: float, seed: int) -> Scenario:
    document: dict[str, Any] = copy.deepcopy(scenario.document) | {"seed": seed}
    document["library"]["bitrate_mbit"] = [mbit / scale for mbit in document["library"]["bitrate_mbit"]]
    for section in (document["cluster"], document["viewers"], *document.get("events", [])):
        section.update({key: section[key] / scale for key in RATE_KEYS if key in section})
    return parse_scenario(document)


def simulate_scenario(
    program_directory: Path, path: Path, scenario: Scenario, seed: int, scale: float, network: NetworkConditions
) -> dict[str, Any]:
    """Returns the report of one run in the directory `path`. Bounds on figures that it lacks are ignored."""
    scenario = scale_scenario(scenario, scale, seed)
    conditions = asdict(network) | {"scale": scale, "events": list(map(asdict, scenario.events))}
    if network.queued_downlinks and "downlink_mbit" in scenario.document["viewers"]:
        conditions["downlink_mbit"] = scenario.document["viewers"].pop("downlink_mbit")
    directory, log_path = RunDirectory(path), path / "simulation.log"
    path.mkdir(parents=True, exist_ok=True)
    directory.scenario.write_text(json.dumps(scenario.document))
    (path / "simulation.json").write_text(json.dumps(conditions))
    with log_path.open("w") as log:
        if status := subprocess.call([program_directory / "stripecast-simulate-load", path], stdout=log, stderr=log):
            raise ScenarioError(f"{scenario.name} with seed {seed} exited with {status}:\n{read_log_tail(log_path)}")
    report, summary = check_run(directory)
    report["failures"] = [failure for failure in report["failures"] if " is None," not in failure]
    report["passed"] = not report["failures"]
    (path / "report.json").write_text(json.dumps(report, indent=2))
    (path / "summary.txt").write_text(summary + "\n")
    return report


def format_line(name: str, report: dict[str, Any]) -> str:
    cells = [
        ("-" if report[key] is None else f"{round(report[key], 3):.4g}").rjust(len(column))
        for column, key in COLUMNS.items()
    ]
    return " ".join([f"{name:44}", *cells, "; ".join(report["failures"]) or "passed"])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="simulate-scenario", description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", metavar="FILE")
    parser.add_argument("--seeds", type=int, default=1, help="runs of each file, with consecutive seeds")
    parser.add_argument("--first-seed", type=int, help="by default the file's")
    parser.add_argument("--scale", type=float, help="divides all rates; by default, until a run needs about 2 GB")
    parser.add_argument("--jobs", type=int, default=4, help="parallel runs")
    parser.add_argument("--silent-drops", action="store_true", help="nodes' queues do not report drops, like fq_codel")
    parser.add_argument("--max-round-trip-ms", type=float, default=0, help="viewers' round trips are uniform up to it")
    parser.add_argument("--loss-percent", type=float, default=0, help="random loss on the viewers' paths")
    parser.add_argument("--queued-downlinks", action="store_true", help="downlinks drop packets, not read slowly")
    parser.add_argument("--output-directory", type=Path, help="keeps each run's log, summary and histories")
    parser.add_argument("--program-directory", type=Path, default=Path(__file__).parents[1] / "build/bin")
    return parser.parse_args()


def simulate_files(arguments: argparse.Namespace, output_directory: Path) -> bool:
    """Returns whether all runs passed."""
    network = NetworkConditions(**{field.name: getattr(arguments, field.name) for field in fields(NetworkConditions)})
    with ThreadPoolExecutor(arguments.jobs) as executor:
        runs = {}
        for scenario in map(load_scenario, arguments.files):
            if unsupported := list_unsupported_features(scenario):
                print(f"{scenario.name}: skipped, cannot simulate {unsupported[0]}")
                continue
            first_seed = scenario.seed if arguments.first_seed is None else arguments.first_seed
            scale = arguments.scale or choose_scale(scenario)
            for seed in range(first_seed, first_seed + arguments.seeds):
                path = output_directory / f"{scenario.name}-{seed}"
                runs[path.name] = executor.submit(
                    simulate_scenario, arguments.program_directory, path, scenario, seed, scale, network
                )
        print(f"{'scenario-seed':44}", *COLUMNS)
        for name, run in runs.items():
            print(format_line(name, run.result()), flush=True)
    return bool(runs) and all(run.result()["passed"] for run in runs.values())


def main() -> int:
    arguments = parse_arguments()
    try:
        with tempfile.TemporaryDirectory() as temporary_directory:
            return 0 if simulate_files(arguments, arguments.output_directory or Path(temporary_directory)) else 1
    except ScenarioError as error:
        print(error, file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
