"""Drives standard players through starts, skips, drags, 2x speed and bandwidth changes, and prints a table.

The part "idle" passes if no median wait or stall on the gateway is more than 0.5 s longer than on nginx with the same
files. The part "faults" passes if no player stalls at normal speed on a full group with a dead node and no head-end.
"""

import argparse
import json
import math
import sys
import tempfile
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path
from statistics import median

from tests.support.local_cluster import LocalCluster
from tools.nginx import start_nginx
from tools.players.players import DEFAULT_PLAYER_KINDS, PLAYER_KINDS
from tools.players.testbed import copy_presentation, fill_group_and_inject_faults, ingest_renditions, issue_base_url
from tools.players.viewing import Step, StepResult, open_viewing

FILM_DURATION_S = 900
TOP_BITRATE_MBIT = 2.5
MAX_EXCESS_S = 0.5
MIN_STALL_S = 0.25  # The resolution of a polled playhead.
STEPS = [
    Step("start", 4),
    Step("drag", 1, seek_s=59, is_drag=True),
    Step("jump", 1, seek_s=601),
    Step("skip", 1, seek_s=617),
    Step("second skip", 1, seek_s=633),
    Step("skip back", 1, seek_s=590),
    Step("drag back", 4, seek_s=301, is_drag=True),
    Step("2x speed", 40, seek_s=400, speed=2),
    Step("normal speed", 8, seek_s=800),
    Step("slow downlink", 30, has_slow_downlink=True),
    Step("fast downlink", 12, seek_s=200),
]
FAILED_STEP = StepResult(math.inf, math.inf)

Trial = list[StepResult]


def run_trial(name: str, base_url: str, downlink_mbit: float, on_start: Callable[[], object] = lambda: None) -> Trial:
    """Calls `on_start` after the first step. The steps from a freeze or a crash on have an infinite wait."""
    results: Trial = []
    with open_viewing(name, base_url, downlink_mbit, TOP_BITRATE_MBIT) as viewing:
        for step in STEPS:
            try:
                results.append(FAILED_STEP if FAILED_STEP in results else viewing.run_step(step))
            except OSError as error:
                print(f'{name} failed in the step "{step.name}": {error}', file=sys.stderr)
                results.append(FAILED_STEP)
            if step is STEPS[0]:
                on_start()
    return results


def start_cluster(directory: Path, cleanup: ExitStack, link_mbit: float) -> LocalCluster:
    cluster = LocalCluster(directory / "cluster")
    cleanup.callback(cluster.down)
    cluster.up(spares=0, link_mbit=link_mbit)
    ingest_renditions(cluster, directory, FILM_DURATION_S, TOP_BITRATE_MBIT)
    return cluster


def print_comparison(name: str, nginx_trials: list[Trial], gateway_trials: list[Trial]) -> bool:
    """Prints the median and the maximum of each figure, and returns whether the player has passed."""
    has_passed = True
    for index, step in enumerate(STEPS):
        row = f"{name:15}{step.name:14}"
        for key in ("wait_s", "max_stall_s"):
            nginx, gateway = ([getattr(t[index], key) for t in trials] for trials in (nginx_trials, gateway_trials))
            is_within_bound = median(gateway) - MAX_EXCESS_S <= median(nginx) < math.inf
            row += "".join(f"{median(values):8.2f} ({max(values):5.2f})" for values in (nginx, gateway))
            row += "     " if is_within_bound else " FAIL"
            has_passed &= is_within_bound
        print(row.rstrip())
    return has_passed


def compare_with_nginx(options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> tuple[bool, object]:
    cluster = start_cluster(directory, cleanup, link_mbit=1000)
    copy_presentation(cluster, directory / "files")
    address, _ = start_nginx(Path(__file__).with_name("nginx.conf").read_text(), directory, cleanup)

    def run_trials(name: str) -> dict[str, list[Trial]]:
        trials: dict[str, list[Trial]] = {"nginx": [], "gateway": []}
        for _ in range(options.repeat):
            for server, base_url in (("nginx", f"http://{address}/"), ("gateway", issue_base_url(cluster))):
                trials[server].append(run_trial(name, base_url, options.downlink_mbit))
        return trials

    with ThreadPoolExecutor(len(options.players)) as pool:
        report = dict(zip(options.players, pool.map(run_trials, options.players)))
    print(f"{'seconds: median (maximum)':29}{'wait: nginx':>16}{'gateway':>16}{'stall: nginx':>21}{'gateway':>16}")
    return all([print_comparison(name, trials["nginx"], trials["gateway"]) for name, trials in report.items()]), report


def play_through_faults(options: argparse.Namespace, directory: Path, cleanup: ExitStack) -> tuple[bool, object]:
    cluster = start_cluster(directory, cleanup, link_mbit=50)
    start_barrier, fault_event = threading.Barrier(len(options.players) + 1, timeout=300), threading.Event()

    def wait_for_faults() -> None:
        start_barrier.wait()
        fault_event.wait()

    def run_player(name: str) -> Trial:
        return run_trial(name, issue_base_url(cluster), options.downlink_mbit, wait_for_faults)

    with ThreadPoolExecutor(len(options.players)) as pool:
        trials = pool.map(run_player, options.players)
        try:
            start_barrier.wait()
            viewers = fill_group_and_inject_faults(cluster, FILM_DURATION_S // 2)
        finally:
            fault_event.set()
        report = dict(zip(options.players, trials))
    stalled_viewer_count = sum(viewer.stall_count > 0 for viewer in viewers)
    print(f"{stalled_viewer_count} of the {len(viewers)} viewers that fill the group stalled")
    has_passed = stalled_viewer_count == 0
    for name, trial in report.items():
        stall_s, step_name = max((r.max_stall_s, step.name) for step, r in zip(STEPS, trial) if step.speed == 1)
        verdict = "no stall" if stall_s < MIN_STALL_S else f'FAIL: a stall of {stall_s:.2f} s in the step "{step_name}"'
        print(f"{name:15}longest wait {max(result.wait_s for result in trial):5.2f} s, {verdict}")
        has_passed &= stall_s < MIN_STALL_S
    return has_passed, report


def main() -> int:
    parts = {"idle": compare_with_nginx, "faults": play_through_faults}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--players", nargs="+", choices=PLAYER_KINDS, default=list(DEFAULT_PLAYER_KINDS))
    parser.add_argument("--repeat", type=int, default=3, help="trials of each player on each server")
    parser.add_argument("--downlink-mbit", type=float, default=50, help="each player's normal downlink")
    parser.add_argument("--report", type=Path, help="a JSON file for the results of all trials")
    options = parser.parse_args()
    verdicts, reports = {}, {}
    for part in options.parts:
        with tempfile.TemporaryDirectory(prefix="stripecast-players-") as directory, ExitStack() as cleanup:
            verdicts[part], reports[part] = parts[part](options, Path(directory), cleanup)
        print(f"{part}: {'passed' if verdicts[part] else 'failed'}", flush=True)
    if options.report:
        options.report.write_text(json.dumps(reports, default=asdict))
    return 0 if all(verdicts.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
