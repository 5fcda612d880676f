"""Runs scenarios with one independent runner for each machine, and merges their results."""

import csv
import json
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from tests.support.machine_testbed import create_machines
from tests.support.polling import wait_until
from tests.support.programs import PROGRAM_DIRECTORY, REPOSITORY
from tools.scenario.processes import run_command, start_process

PREPARATION_S = 30
# What a machine has without packages. etcd, ip, tc and nft must come from the bundle.
BASE_PROGRAMS = ("bash", "dirname", "realpath", "setpriv", "taskset", "du")
SCENARIO: dict[str, Any] = json.loads((REPOSITORY / "scenarios/ci/small_node_loss.json").read_text())
SCENARIO |= {"duration_s": 24, "measure_from_s": 2, "expect": {"min": {"reconstructed_units": 1}}}
SCENARIO["cluster"] |= {"group_size": 3}
SCENARIO["library"] |= {"titles": 2}
SCENARIO["viewers"] |= {"count": 21, "ramp_s": 1}
# The indexes in the list of addresses; etcd and the head-end come first.
NODE_INDEXES, VIEWER_INDEXES = (2, 3, 4), (5, 6)


class Operator:
    def __init__(self, directory: Path, cleanup: ExitStack) -> None:
        self.directory = directory
        self.hosts = cleanup.enter_context(create_machines(VIEWER_INDEXES[-1] + 1))
        self._cleanup = cleanup
        self._script = directory / "bundle/scripts/run-on-machines"
        self._runners: dict[int, subprocess.Popen[bytes]] = {}
        self._start_unix_s = 0
        script = REPOSITORY / "scripts/run-on-machines"
        run_command([script, "bundle", directory / "bundle", f"--programs={PROGRAM_DIRECTORY}"])
        cleanup.callback(shutil.rmtree, directory / "bundle")
        (directory / "addresses").write_text("".join(f"{host.address}\n" for host in self.hosts))
        (directory / "path").mkdir()
        for name in BASE_PROGRAMS:
            (directory / "path" / name).symlink_to(str(shutil.which(name)))

    def start_machines(self, events: list[dict[str, Any]]) -> None:
        (self.directory / "scenario.json").write_text(json.dumps(SCENARIO | {"events": events}))
        self._start_unix_s = round(time.time()) + PREPARATION_S
        for index in range(len(self.hosts)):
            self.start_machine(index)

    def start_machine(self, index: int) -> None:
        directory = self.directory
        command = ["env", f"PATH={directory}/path", str(self._script), "run", f"{directory}/scenario.json", "--tls"]
        command += [f"--addresses={directory}/addresses", f"--start-time={self._start_unix_s}", "--read-back-s=15"]
        command += [f"--output={directory}/results/{index}", f"--data-directory={directory}/data"]
        self._runners[index] = start_process(self.hosts[index].wrap_command(command), directory / f"{index}.log")
        self._cleanup.callback(self._runners[index].kill)

    def wait_for_second(self, second: float) -> None:
        wait_until(lambda: time.time() >= self._start_unix_s + second, f"second {second}", PREPARATION_S + second + 1)

    def cut_power(self, index: int) -> None:
        runner = self._runners.pop(index)
        runner.kill()
        runner.wait()

    def wait_for_machines(self) -> None:
        """Also checks that each runner has restored its machine's network."""
        for index, runner in self._runners.items():
            assert runner.wait(timeout=200) == 0, (self.directory / f"{index}.log").read_text()
            state = run_command(self.hosts[index].wrap_command(["sh", "-c", "tc qdisc; nft list ruleset; ip link"]))
            assert "tbf" not in state and "stripecast" not in state

    def merge_results(self, faults: list[dict[str, Any]]) -> dict[str, Any]:
        directory = self.directory
        (directory / "faults.json").write_text(json.dumps(faults))
        flags = [f"--report={directory}/report.json", f"--faults={directory}/faults.json"]
        result = subprocess.run([self._script, "merge", directory / "results", *flags], capture_output=True, text=True)
        assert result.stdout, result.stderr
        report: dict[str, Any] = json.loads(result.stdout)
        assert result.returncode == (0 if report["passed"] else 1)
        return report

    def read_column(self, name: str) -> list[float]:
        with (self.directory / "report.series.csv").open() as series_file:
            return [float(row[name]) for row in csv.DictReader(series_file)]


@pytest.fixture
def operator(tmp_path: Path) -> Iterator[Operator]:
    with ExitStack() as cleanup:
        yield Operator(tmp_path, cleanup)


def test_each_machine_applies_its_share_of_the_timeline(operator: Operator) -> None:
    events: list[dict[str, Any]] = [
        {"at_s": 3, "action": "partition", "target": "node:0.1", "for_s": 5},
        {"at_s": 11, "action": "throttle", "target": "node:0.1", "for_s": 5, "link_mbit": 1},
        {"at_s": 16, "action": "restart", "target": "node:0.1", "disk": "stale"},
        {"at_s": 17, "action": "ingest", "titles": 1},
        {"at_s": 1, "action": "revoke", "accounts": 3, "over_s": 1},
    ]
    operator.start_machines(events)
    operator.wait_for_machines()
    report = operator.merge_results([])
    assert report["passed"], report["failures"]
    assert (report["missing_machines"], report["unreadable_titles"], report["tls"]) == ([], 0, True)
    assert report["viewers_mean"] > 20 and report["server_gbit_per_cpu_s"] > 0 and report["storage_overhead"] > 1
    assert (report["saved_titles"], report["acknowledged_revocations"], report["lost_revocations"]) == (3, 3, 0)
    egress_mbit = operator.read_column("egress_mbit:node-1")
    assert max(egress_mbit[:3]) > 2 and max(egress_mbit[5:7]) == 0 and max(egress_mbit[13:15]) < 1.5
    assert not list((operator.directory / "data").iterdir())

    shutil.rmtree(operator.directory / f"results/{VIEWER_INDEXES[0]}")
    report = operator.merge_results([])
    assert (report["passed"], report["missing_viewers"], report["lost_titles"]) == (False, 11, None)


def test_viewers_of_a_machine_that_vanishes_never_pass(operator: Operator) -> None:
    node_index, viewer_index = NODE_INDEXES[1], VIEWER_INDEXES[1]
    node_address, viewer_address = (operator.hosts[index].address for index in (node_index, viewer_index))
    operator.start_machines([])
    operator.wait_for_second(5)
    operator.cut_power(node_index)
    operator.cut_power(viewer_index)
    shutil.rmtree(operator.directory / f"results/{viewer_index}")
    operator.wait_for_second(9)
    operator.start_machine(node_index)
    operator.wait_for_machines()

    missing_histories = f"the histories of 10 viewers on load-1 at {viewer_address} are missing"
    failures = operator.merge_results([])["failures"]
    assert missing_histories in failures
    assert any(failure.startswith(f"node-1 at {node_address} has no record of the whole run") for failure in failures)
    report = operator.merge_results(
        [
            {"at_s": 5, "action": "power_loss", "address": node_address, "for_s": 4},
            {"at_s": 5, "action": "destroy", "address": viewer_address},
        ]
    )
    assert (report["passed"], report["failures"]) == (False, [missing_histories])
    assert (report["missing_machines"], report["missing_viewers"]) == ([viewer_address], 10)
    assert report["viewers_mean"] <= 11 and report["server_gbit_per_cpu_s"] is None
    assert report["max_catch_up_s"] is not None and report["degraded_groups_at_end"] == 0
