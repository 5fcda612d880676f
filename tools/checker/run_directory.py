"""Checks the files of one run and writes its time series and plot beside them."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

from tools.checker.history import check_history, extract_excerpts, read_lines, select_first_violations
from tools.checker.library import open_library
from tools.checker.observations import Observations, load_observations
from tools.checker.plot import draw_plot
from tools.checker.report import build_report, validate_expectation
from tools.checker.summary import format_summary
from tools.checker.tally import CheckContext, Tally, Window
from tools.checker.time_series import build_rows, write_rows
from tools.scenario_file import Scenario, ScenarioError, load_scenario


class RunDirectory:
    """The names of the files of one run."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.scenario = path / "scenario.json"
        self.library = path / "library.bin"
        self.histories = path / "histories"
        self.logs = path / "logs"
        self.observations = path / "observations.json"  # Optional.
        self.time_series = path / "series.csv"
        self.plot = path / "plot.svg"


def check_history_file(library_path: Path, scenario: Scenario, observations: Observations, path: Path) -> Tally:
    try:
        congestions = [
            (event.at_s, event.at_s + event.for_s)
            for event in scenario.congestions
            if event.congests_shard(int(path.name.partition(".")[0]))
        ]
        context = CheckContext(open_library(library_path), Window.from_scenario(scenario), observations, congestions)
        tally = check_history(read_lines(path), context)
    except (OSError, EOFError, ValueError) as error:
        raise ScenarioError(f"cannot check {path}: {error}") from error
    tally.excerpts = extract_excerpts(read_lines(path), select_first_violations(tally.violations))
    return tally


def check_run(directory: RunDirectory) -> tuple[dict[str, Any], str]:
    """Returns the report and a summary for diagnosis."""
    scenario = load_scenario(directory.scenario)
    validate_expectation(scenario)
    observations = load_observations(directory.observations)
    history_paths = sorted(directory.histories.glob("*"))
    if not history_paths:
        raise ScenarioError(f"{directory.histories} contains no history")
    excuses = replace(observations, samples=[]).limit_excuses(scenario.cluster.groups, scenario.replica_count)
    check = partial(check_history_file, directory.library, scenario, excuses)
    tally = Tally()
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as executor:
        for history_tally in executor.map(check, history_paths):
            tally.merge(history_tally)
    rows = build_rows(tally, observations, scenario.duration_s)
    write_rows(rows, directory.time_series)
    directory.plot.write_text(draw_plot(rows, scenario))
    return build_report(scenario, tally, observations), format_summary(rows, tally)
