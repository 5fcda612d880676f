"""Runs stripecast-load and the checker on loopback, without the scenario runner."""

import json
from pathlib import Path
from typing import Any

from tests.support.local_cluster import LocalCluster
from tests.support.programs import run_program
from tools.checker.run_directory import RunDirectory, check_run

SCENARIO: dict[str, Any] = {
    "name": "http_players",
    "seed": 1,
    "duration_s": 7,
    "measure_from_s": 0,
    "cluster": {
        "groups": 1,
        "group_size": 8,
        "spares": 0,
        "headends": 1,
        "link_mbit": 100,
        "gateways": 2,
        "gateway_link_mbit": 100,
    },
    "library": {
        "titles": 2,
        "duration_s": [60, 60],
        "bitrate_mbit": [0.5, 0.5],
        "vbr_peak_ratio": 1.5,
        "ladder": [0.5, 0.25],
        "audio_tracks": 2,
    },
    "viewers": {
        "count": 6,
        "ramp_s": 0,
        "zipf_exponent": 0.9,
        "session_mean_s": 1e9,
        "seeks_per_minute": 0,
        "pauses_per_minute": 0,
        "slow_fraction": 0,
        "players": {"http_tuned": 0.5, "http_default": 0.5},
    },
}


class LoadRun:
    def __init__(self, path: Path, **changes: Any) -> None:
        """`changes` replace keys of SCENARIO. A dictionary is merged into its section, where None removes a key."""
        scenario = SCENARIO | changes
        for name in ("cluster", "library", "viewers"):
            section = SCENARIO[name] | changes.get(name, {})
            scenario[name] = {key: value for key, value in section.items() if value is not None}
        self.directory = RunDirectory(path)
        self.directory.histories.mkdir(parents=True)
        self.directory.scenario.write_text(json.dumps(scenario))
        self._history_path = self.directory.histories / "0.log"

    def run_command(self, command: str, *flags: object, check: bool = True) -> str:
        return run_program(command, self.directory.scenario, *flags, program="stripecast-load", check=check).stdout

    def ingest_library(self, cluster: LocalCluster) -> list[str]:
        """Returns the flags that select the cluster."""
        token_path = self.directory.path / "token"
        token_path.write_text(cluster.issue_token("admin"))
        flags = [f"--headend={cluster.headend_urls[0]}", f"--token-file={token_path}"]
        flags += ["--tls=always", f"--ca-file={cluster.ca_file}"] if cluster.ca_file.exists() else []
        self.run_command("ingest", *flags)
        return flags

    def play_and_check(self, command: str, *flags: object) -> dict[str, Any]:
        """Returns the report."""
        self.run_command("checksums", "--output", self.directory.library)
        self.run_command(command, "--output", self._history_path, *flags)
        report, summary = check_run(self.directory)
        print(summary)
        return report

    def list_events(self, name: str) -> list[list[str]]:
        """Returns the fields of the history's events of that name."""
        return [fields for _, _, event, *fields in self._read_history() if event == name]

    def read_sessions(self) -> dict[tuple[int, int], dict[str, list[str]]]:
        """Returns, by the indexes of the viewer and of its session, the fields of the latest event of each name."""
        sessions: dict[tuple[int, int], dict[str, list[str]]] = {}
        for _, name, event, *fields in self._read_history():
            viewer, index = map(int, name.split("."))
            sessions.setdefault((viewer, index), {})[event] = fields
        return sessions

    def _read_history(self) -> list[list[str]]:
        return [line.split() for line in self._history_path.read_text().splitlines()[1:-1]]
