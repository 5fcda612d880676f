"""Runs the small scenarios, and the scenario runner's own options, on kernel-shaped links."""

import csv
import json
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY, REPOSITORY

SCENARIO_DIRECTORY = REPOSITORY / "scenarios/ci"
SHORT_RUN_FLAGS = ["--set=scenario.expect={}"] + [
    f"--set=scenario.{setting}"
    for setting in ("duration_s=12", "measure_from_s=2", "viewers.ramp_s=1", "viewers.count=20", "library.titles=3")
]


def make_runner_command(directory: Path, name: str, *flags: str) -> list[str]:
    return [
        str(REPOSITORY / "scripts/run-scenario"),
        str(SCENARIO_DIRECTORY / f"{name}.json"),
        f"--report={directory}/report.json",
        f"--programs={PROGRAM_DIRECTORY}",
        f"--data-directory={directory}",
        *flags,
    ]


def run_scenario(directory: Path, name: str, *flags: str, expected_exit_code: int = 0) -> dict[str, Any]:
    result = subprocess.run(make_runner_command(directory, name, *flags), capture_output=True, text=True, timeout=300)
    assert result.returncode == expected_exit_code, result.stderr + result.stdout
    return dict(json.loads((directory / "report.json").read_text()))


@pytest.mark.parametrize("name", sorted(path.stem for path in SCENARIO_DIRECTORY.glob("*.json")))
def test_scenario_passes(tmp_path: Path, name: str) -> None:
    assert run_scenario(tmp_path, name)["passed"]


def test_node_loss_with_tls_passes(tmp_path: Path) -> None:
    events = '--set=scenario.events=[{at_s=3, action="kill", target="node:0.1"}]'
    report = run_scenario(tmp_path, "small_node_loss", "--tls", events, *SHORT_RUN_FLAGS)
    assert report["tls"] and report["reconstructed_units"] > 0


def test_prepared_title_is_copied_before_its_viewers_arrive(tmp_path: Path) -> None:
    settings = ["cluster.groups=2", "library.titles=1", "library.bitrate_mbit=[1,1]", "library.prepared_viewers=400"]
    flags = [f"--set=scenario.{setting}" for setting in (*settings, "events=[]")]
    assert run_scenario(tmp_path, "small_node_loss", *SHORT_RUN_FLAGS, *flags)["storage_overhead"] > 2


def test_each_title_has_its_replicas_before_the_viewers_arrive(tmp_path: Path) -> None:
    flags = [f"--set=scenario.{setting}" for setting in ("cluster.groups=2", "library.replicas=2", "events=[]")]
    assert run_scenario(tmp_path, "small_node_loss", *SHORT_RUN_FLAGS, *flags)["storage_overhead"] > 2


def test_titles_whose_loss_is_excused_are_reported_as_unreadable(tmp_path: Path) -> None:
    wipes = ", ".join(f'{{at_s=2, action="restart", disk="empty", target="node:0.{slot}"}}' for slot in (1, 2))
    flags = [f"--set=scenario.events=[{wipes}]", *SHORT_RUN_FLAGS, "--set=scenario.expect.max.unreadable_titles=0"]
    report = run_scenario(tmp_path, "small_node_loss", *flags, expected_exit_code=1)
    assert (report["lost_titles"], report["unreadable_titles"]) == (0, 3)


def test_two_dead_nodes_fail_the_run_with_stalls_but_no_wrong_unit(tmp_path: Path) -> None:
    kills = ", ".join(f'{{at_s=2, action="kill", target="node:0.{slot}"}}' for slot in (1, 2))
    flags = [f"--set=scenario.events=[{kills}]", *SHORT_RUN_FLAGS]
    report = run_scenario(tmp_path, "small_node_loss", *flags, expected_exit_code=1)
    assert report["stalled_viewers"] > 0
    assert (report["wrong_units"], report["lost_titles"], report["degraded_groups_at_end"]) == (0, 0, 1)


def test_runner_cleans_up_after_termination_and_after_a_killed_run(tmp_path: Path) -> None:
    def list_process_ids() -> list[bytes]:
        return subprocess.run(["pgrep", "--full", f"{tmp_path}/"], capture_output=True).stdout.split()

    for signal_number, workspace_count in ((signal.SIGKILL, 1), (signal.SIGTERM, 0)):
        output_directory = tmp_path / signal_number.name
        flags = [f"--keep={output_directory}", "--set=scenario.library.titles=1"]
        with subprocess.Popen(make_runner_command(tmp_path, "small_node_loss", *flags)) as runner:
            wait_until((output_directory / "histories/0.log").exists, "the viewers run")
            runner.send_signal(signal_number)
        wait_until(lambda: not list_process_ids(), "the run's processes have ended")
        assert len(list(tmp_path.glob("stripecast-scenario-*"))) == workspace_count


def test_benchmark_viewers_play_from_nginx_through_a_kill(tmp_path: Path) -> None:
    scenario = json.loads((REPOSITORY / "scenarios/benchmark.json").read_text())
    scenario |= {"duration_s": 12, "measure_from_s": 2, "expect": {"min": {"viewers_mean": 9}}}
    scenario["library"]["titles"] = 1
    scenario["viewers"] |= {"count": 10, "ramp_s": 1, "seeks_per_minute": 5}
    scenario["events"][0]["at_s"] = 4
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    flags = [f"--report={tmp_path}/report.json", f"--programs={PROGRAM_DIRECTORY}", f"--data-directory={tmp_path}"]
    command = [sys.executable, "-m", "tools.benchmark.peer_trial", "nginx", f"{tmp_path}/scenario.json", *flags]
    assert subprocess.run(command, cwd=REPOSITORY).returncode == 0


def test_http_players_play_from_nginx_through_a_kill_in_every_group(tmp_path: Path) -> None:
    events = '[{at_s=3, action="kill", target="node:*.1"}, {at_s=4, action="kill", target="gateway:all"}]'
    settings = [f"events={events}", "cluster.groups=2", "cluster.group_size=3", "viewers.abandon_fraction=0"]
    command = make_runner_command(tmp_path, "small_http_players", "--tls", *SHORT_RUN_FLAGS)[1:]
    command += [f"--set=scenario.{setting}" for setting in settings]
    subprocess.run([sys.executable, "-m", "tools.benchmark.peer_trial", "nginx", *command], cwd=REPOSITORY, check=True)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["viewers_mean"] > 19 and report["server_gbit_per_cpu_s"] > 0 and report["storage_overhead"] >= 2
    assert report["system_link_efficiency"] == report["link_efficiency"]
    with (tmp_path / "report.series.csv").open() as series_file:
        rows = list(csv.DictReader(series_file))[5:]
    peak_mbit = [max(float(row[f"egress_mbit:node-{index}"]) for row in rows) for index in range(6)]
    assert [mbit > 0.1 for mbit in peak_mbit] == [True, False, True] * 2


def test_partition_of_a_node_from_viewers_also_cuts_off_the_gateways(tmp_path: Path) -> None:
    events = '[{at_s=3, action="partition", target="node:0.1", from="viewers", for_s=9}]'
    flags = [f"--set=scenario.{setting}" for setting in (f"events={events}", "viewers.players={http_default=1}")]
    report = run_scenario(tmp_path, "small_http_players", *SHORT_RUN_FLAGS, *flags)
    assert report["gateway_byte_share"] == 1 and report["max_gateway_rss_mib"] > 0
    assert report["reconstruction_mean_s"] is not None
