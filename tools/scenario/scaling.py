"""Runs scenarios/thousand_nodes.json at several sizes, and plots the cost of a node and of a head-end.

The full size runs unchanged. A smaller one has as many viewers and titles for each node, a shorter ramp and no faults.
Each is measured while it is healthy. A size that already has a report in DIRECTORY is not run again.
"""

import argparse
import csv
import json
import math
import subprocess
from pathlib import Path
from statistics import mean, median
from typing import Any

from tools.scenario.command_line import run_main
from tools.scenario.scaling_plot import Figures, draw_scaling_plot
from tools.scenario_file import Scenario, ScenarioError, load_scenario, parse_scenario

REPOSITORY = Path(__file__).resolve().parents[2]
SHORT_RAMP_S = 10
# The measurement window, in seconds after the ramp.
WINDOW_START_S, WINDOW_END_S = 10, 30


def scale_scenario(base: Scenario, node_count: int) -> Scenario:
    group_count = node_count // base.cluster.group_size
    if group_count == base.cluster.groups:
        return base
    document: dict[str, Any] = json.loads(json.dumps(base.document))
    for section, key in (("cluster", "groups"), ("cluster", "spares"), ("library", "titles"), ("viewers", "count")):
        document[section][key] = math.ceil(document[section][key] * group_count / base.cluster.groups)
    document["viewers"]["ramp_s"] = SHORT_RAMP_S
    document |= {"measure_from_s": SHORT_RAMP_S + WINDOW_START_S, "duration_s": SHORT_RAMP_S + WINDOW_END_S}
    return parse_scenario(document | {"events": [], "expect": {}})


def compute_figures(scenario: Scenario, series_path: Path) -> Figures:
    ramp_s, cluster = scenario.document["viewers"]["ramp_s"], scenario.cluster
    with series_path.open() as series_file:
        rows = list(csv.DictReader(series_file))[ramp_s + WINDOW_START_S : ramp_s + WINDOW_END_S]

    def get_column(name: str) -> list[float]:
        return [float(row[name]) for row in rows if row[name]]

    node_count = cluster.groups * cluster.group_size
    # What remains without the viewers' traffic. The median omits the seconds in which a title is copied.
    control_kbit = median(map(float.__sub__, get_column("node_traffic_kbit"), get_column("load_traffic_kbit")))
    return {
        "Node CPU (% of a core)": 100 * mean(get_column("node_cpu_cores")) / node_count,
        "Largest node (MiB)": max(get_column("max_node_rss_mib")),
        "Node control traffic (kbit/s)": control_kbit / node_count,
        "Head-end CPU (% of a core)": 100 * mean(get_column("headend_cpu_cores")) / cluster.headends,
        "Largest head-end (MiB)": max(get_column("max_headend_rss_mib")),
        "Head-end traffic (kbit/s)": mean(get_column("headend_traffic_kbit")) / cluster.headends,
    }


def run_once(scenario: Scenario, report_path: Path, runner_flags: list[str]) -> bool:
    """Runs `scenario` unless `report_path` exists, and returns whether it has passed."""
    if not report_path.exists():
        scenario_path = report_path.with_suffix(".scenario.json")
        scenario_path.write_text(json.dumps(scenario.document))
        command = [str(REPOSITORY / "scripts" / "run-scenario"), str(scenario_path), f"--report={report_path}"]
        subprocess.run(command + runner_flags, stdout=subprocess.DEVNULL)
    if not report_path.exists():
        raise ScenarioError(f"the run did not write {report_path}")
    return bool(json.loads(report_path.read_text())["passed"])


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.scenario.scaling", description=__doc__, epilog="Other flags go to scripts/run-scenario."
    )
    parser.add_argument("directory", type=Path, metavar="DIRECTORY", help="receives the reports and scaling.svg")
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 48, 240, 1000], metavar="COUNT")
    arguments, runner_flags = parser.parse_known_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    base = load_scenario(REPOSITORY / "scenarios" / "thousand_nodes.json")
    figures_by_size, outcomes = {}, []
    for node_count in sorted(arguments.nodes):
        scenario, report_path = scale_scenario(base, node_count), arguments.directory / f"{node_count}.json"
        outcomes.append(run_once(scenario, report_path, runner_flags))
        figures = compute_figures(scenario, report_path.with_suffix(".series.csv"))
        figures_by_size[node_count] = {name: float(f"{value:.3g}") for name, value in figures.items()}
        print(json.dumps({"nodes": node_count, "passed": outcomes[-1]} | figures_by_size[node_count]), flush=True)
    (arguments.directory / "scaling.svg").write_text(draw_scaling_plot(figures_by_size))
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    run_main(main)
