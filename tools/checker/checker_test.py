"""Feeds the checker histories with known faults."""

import gzip
import json
import struct
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from tools.checker.history import HEADER, check_history
from tools.checker.library import Library
from tools.checker.observations import Observations
from tools.checker.report import PROMISE_KEYS, build_report
from tools.checker.run_directory import RunDirectory
from tools.checker.tally import CheckContext, Window
from tools.scenario_file import load_scenario, parse_scenario

Events = list[tuple[float, str]]

UNIT_COUNT, UNIT_LENGTH, DURATION_S = 50, 1_000_000, 40
LIBRARY = struct.pack("<8s6Q", b"SCLIBRY2", 2_000_000, 1, 1, 0, 0, UNIT_COUNT) + b"".join(
    struct.pack("<IQ", UNIT_LENGTH, 0xA0 + unit) for unit in range(UNIT_COUNT)
)
NODE_LOSS_SCENARIO = json.loads((Path(__file__).parents[2] / "scenarios/node_loss.json").read_text())
SCENARIO = {
    **NODE_LOSS_SCENARIO,
    "cluster": {"groups": 1, "group_size": 8, "spares": 0, "headends": 1, "link_mbit": 1},
    "viewers": NODE_LOSS_SCENARIO["viewers"] | {"count": 0},  # No default bound applies to the short histories.
    "duration_s": DURATION_S,
    "measure_from_s": 0,
    "events": [],
    "expect": {},
}


def format_receive(unit: int, checksum_error: int = 0, reorder_delay_us: int = 0) -> str:
    return f"receive {unit} {UNIT_LENGTH} {(0xA0 + unit) ^ checksum_error:x} {reorder_delay_us} 0"


def make_playback(time: float, first_unit: int, played_count: int) -> Events:
    """Returns a correct playback whose first frame comes at `time` + 0.1 s, with 3.9 s of slack."""
    events = [(time + 0.05, format_receive(first_unit)), (time + 0.06, format_receive(first_unit + 1))]
    for index in range(played_count):
        events.append((time + 0.1 + 2 * index, f"play {first_unit + index}"))
        events.append((time + 0.2 + 2 * index, format_receive(first_unit + index + 2)))
    return events


def make_start(played_count: int) -> Events:
    return [(0, "request 0 10 0"), (0.01, "admitted 1 0 10"), *make_playback(0, 10, played_count)]


def make_session() -> Events:
    return [*make_start(5), (10.1, "close")]


def replace_event(events: Events, text: str, replacements: Events) -> Events:
    assert text in [event_text for _, event_text in events]
    return [event for event in events if event[1] != text] + replacements


def format_history(events: Events) -> list[str]:
    lines = [f"{round(time * 1e6)} 7 {text}" for time, text in sorted(events, key=lambda event: event[0])]
    return [HEADER, *lines, f"{DURATION_S}000000 - finish"]


def check_events(events: Events, observations: Observations | None = None, **scenario_keys: Any) -> dict[str, Any]:
    scenario, observations = parse_scenario(SCENARIO | scenario_keys), observations or Observations()
    context = CheckContext(Library(LIBRARY), Window.from_scenario(scenario), observations)
    return build_report(scenario, check_history(format_history(events), context), observations)


def list_broken_promises(events: Events, observations: Observations | None = None) -> list[str]:
    report = check_events(events, observations)
    broken_promises = [key for key in PROMISE_KEYS if report[key]]
    assert report["passed"] == (not broken_promises)
    return broken_promises


def test_correct_history_passes_with_exact_figures() -> None:
    report = check_events(make_session())
    assert report["passed"]
    assert report["viewers_mean"] == 10 / DURATION_S
    assert report["link_efficiency"] == 5 * UNIT_LENGTH * 8 / (8e6 * DURATION_S)
    assert (report["min_slack_s"], report["start_wait_p99_s"], report["seek_wait_p99_s"]) == (3.9, 0.1, None)


def test_late_unit_is_a_stall_although_the_viewer_reports_none() -> None:
    events = replace_event(make_start(1), format_receive(12), [(4.11, format_receive(12))])
    events += [(2.1, "play 11"), (4.11, "play 12"), (5, "close")]
    assert list_broken_promises(events) == ["stalled_viewers"]
    assert check_events(events)["min_slack_s"] == -0.01
    assert check_events(events, expect={"stalls_allowed": True})["passed"]
    assert not list_broken_promises(replace_event(events, "request 0 10 0", [(0, "request 0 10 1")]))


@pytest.mark.parametrize(
    "group, admission_s, expected_count", [(0, 4.5, 0), (0, 6, 1), (1, 6, 0), (0, 9.5, 0)], ids=str
)
def test_admission_during_a_stall_is_counted(group: int, admission_s: float, expected_count: int) -> None:
    events = replace_event(make_start(1), format_receive(12), [(8, format_receive(12))])
    events += [(2.1, "play 11"), (9, "play 12"), (10, "close")]
    scenario = parse_scenario(SCENARIO)
    context = CheckContext(Library(LIBRARY), Window.from_scenario(scenario), Observations())
    check_history(format_history(events), context)
    other_events = [(admission_s, text) for text in ("request 0 10 0", f"admitted 2 {group} 10", "close")]
    report = build_report(scenario, check_history(format_history(other_events), context), Observations())
    assert (report["last_stall_end_s"], report["admissions_during_stalls"]) == (9, expected_count)


@pytest.mark.parametrize(
    "events",
    [
        pytest.param(make_start(2), id="silent until the end"),
        pytest.param(make_start(0), id="no first frame"),
        pytest.param([*make_start(1), (1, "seek 30")], id="no frame after a seek"),
        pytest.param([*make_start(1), (1, "error revoked")], id="error"),
    ],
)
def test_viewer_that_does_not_continue_is_stalled(events: Events) -> None:
    assert list_broken_promises(events) == ["stalled_viewers"]


@pytest.mark.parametrize(
    "text, replacements",
    [
        pytest.param(format_receive(13), [(2.2, format_receive(13, checksum_error=1))], id="wrong byte"),
        pytest.param(format_receive(15), [], id="skipped unit"),
        pytest.param(format_receive(13), [(2.2, format_receive(13)), (2.3, format_receive(13))], id="repeated unit"),
        pytest.param("play 12", [(4.1, "play 12"), (4.2, "play 12")], id="repeated play"),
        pytest.param("close", [(10.1, "end")], id="early end"),
        pytest.param("close", [(9, "discard 16 100 1"), (10.1, "close")], id="corrupt transfer"),
    ],
)
def test_wrong_unit_is_reported(text: str, replacements: Events) -> None:
    assert list_broken_promises(replace_event(make_session(), text, replacements)) == ["wrong_units"]


@pytest.mark.parametrize("arrival", [(2.0, format_receive(13)), (2.2, format_receive(13, reorder_delay_us=200_000))])
def test_early_unit_is_an_overrun(arrival: tuple[float, str]) -> None:
    assert list_broken_promises(replace_event(make_session(), format_receive(13), [arrival])) == ["buffer_overruns"]


def test_early_play_is_an_overrun() -> None:
    assert list_broken_promises(replace_event(make_session(), "play 12", [(3.5, "play 12")])) == ["buffer_overruns"]


def test_pause_moves_deadlines_and_the_buffer_limit() -> None:
    events = [*make_start(1), (1, "pause"), (11, "unpause"), (12.1, "play 11"), (13, "close")]
    assert not list_broken_promises([*events, (12.2, format_receive(13))])
    assert list_broken_promises([*events, (2.2, format_receive(13))]) == ["buffer_overruns"]


@pytest.mark.parametrize("request_s, has_passed", [(10.5, True), (8, False)])
def test_wait_for_an_unpause_is_bounded(request_s: float, has_passed: bool) -> None:
    report = check_events(
        [*make_start(1), (1, "pause"), (request_s, "unpause_request"), (11, "unpause"), (12, "close")]
    )
    assert (report["max_unpause_wait_s"], report["passed"]) == (11 - request_s, has_passed)


def test_unit_that_waited_through_a_pause_is_judged_by_the_playhead_at_its_arrival() -> None:
    events = replace_event(make_start(2), format_receive(12), [(3, "pause"), (8, format_receive(12)), (9, "close")])
    for delay_us, expected in ((5_800_000, []), (6_000_000, ["buffer_overruns"])):
        arrival = (8, format_receive(13, reorder_delay_us=delay_us))
        assert list_broken_promises(replace_event(events, format_receive(13), [arrival])) == expected


def make_reconnect(time: float, unit: int) -> Events:
    return [(time, "crash"), (time, "resume"), (time, f"admitted 1 0 {unit}"), (time + 1, "close")]


@pytest.mark.parametrize(
    "events, allowed_units",
    [
        pytest.param(make_start(3), {11, 12}, id="playing"),
        pytest.param([*make_start(3), (4.9, "seek 3")], {2, 3, 11, 12}, id="during a seek"),
        pytest.param([*make_start(3), (4.5, "seek 3"), *make_playback(4.5, 3, 1)], {2, 3}, id="after a seek"),
    ],
)
def test_resume_outside_the_last_position_is_reported(events: Events, allowed_units: set[int]) -> None:
    for unit in range(16):
        expected = [] if unit in allowed_units else ["position_violations"]
        assert list_broken_promises(events + make_reconnect(5, unit)) == expected


def test_stall_is_excused_only_by_a_double_fault_of_the_own_group_at_that_time() -> None:
    for double_fault, expected_count in (((0, 5, 30), 0), ((1, 5, 30), 1), ((0, 20, 30), 1), ((0, 0, 1), 1)):
        report = check_events(make_start(2), Observations(double_faults=[double_fault]))
        assert report["unexcused_stalled_viewers"] == expected_count


@pytest.mark.parametrize(
    "group_count, replica_count, other_faults, expected_count",
    [(3, 2, [], 1), (3, 1, [], 0), (2, 2, [], 0), (3, 2, [(1, 10, 30)], 0), (3, 3, [(1, 10, 30)], 1)],
)
def test_lost_group_excuses_no_stall_once_the_stream_could_have_moved(
    group_count: int, replica_count: int, other_faults: list[tuple[int, float, float]], expected_count: int
) -> None:
    observations = Observations(double_faults=[(0, 1, 40), *other_faults], quorum_losses=[(0, 1, 40)])
    report = check_events(make_start(12), observations.limit_excuses(group_count, replica_count))
    assert report["unexcused_stalled_viewers"] == expected_count


def test_stall_that_lasts_until_the_end_is_counted() -> None:
    assert check_events(make_start(2))["stalled_viewers_at_end"] == 1
    assert check_events(make_start(0))["stalled_viewers_at_end"] == 1
    assert check_events([*make_start(2), (20, "close")])["stalled_viewers_at_end"] == 0


def test_last_underrun_is_the_time_of_the_missed_deadline() -> None:
    assert check_events(make_session())["last_underrun_s"] == 0
    first_s, second_s = (check_events(make_start(count))["last_underrun_s"] for count in (2, 3))
    assert second_s - first_s == pytest.approx(2)


def test_older_position_is_allowed_only_after_the_own_group_lost_its_quorum() -> None:
    events = make_start(5) + make_reconnect(9, 12)
    assert not list_broken_promises(events, Observations(quorum_losses=[(0, 5, 8)]))
    assert list_broken_promises(events, Observations(quorum_losses=[(1, 5, 8)])) == ["position_violations"]


@pytest.mark.parametrize("unit", range(9, 16))
def test_quorum_loss_allows_no_position_before_the_last_two_units(unit: int) -> None:
    broken_promises = list_broken_promises(
        make_start(5) + make_reconnect(9, unit), Observations(quorum_losses=[(0, 5, 8)])
    )
    assert broken_promises == ([] if 11 <= unit <= 14 else ["position_violations"])


@pytest.mark.parametrize(
    "congestion, end_events, expected_counts",
    [
        pytest.param((5, 10), [(12, "close")], (0, 0), id="stall during the congestion"),
        pytest.param((20, 25), [(12, "close")], (1, 0), id="stall before it"),
        pytest.param((5, 10), [], (1, 1), id="never continues"),
        pytest.param((5, 35), [], (0, 0), id="no time to continue"),
    ],
)
def test_congestion_excuses_only_the_stalls_of_its_time(
    congestion: tuple[float, float], end_events: Events, expected_counts: tuple[int, int]
) -> None:
    scenario = parse_scenario(SCENARIO)
    context = CheckContext(Library(LIBRARY), Window.from_scenario(scenario), Observations(), [congestion])
    report = build_report(scenario, check_history(format_history(make_start(2) + end_events), context), Observations())
    assert (report["stalled_viewers"], report["stalled_viewers_at_end"]) == expected_counts


def test_refused_or_unanswered_reconnect_is_reported_unless_no_headend_is_up() -> None:
    events = [*make_start(1), (1, "crash"), (1, "resume")]
    assert list_broken_promises([*events, (1.1, "refused full")]) == ["refused_admitted_viewers"]
    assert list_broken_promises(events) == ["refused_admitted_viewers"]
    assert not list_broken_promises(events, Observations(headend_outages=[(0.5, DURATION_S)]))


def test_refusals_are_counted_by_resource() -> None:
    answers = ["refused full (resource=link)"] * 2 + ["refused (resource=gateway_cpu)", "refused full", "unavailable x"]
    report = check_events([(1, line) for answer in answers for line in ("request 0 10 0", answer)])
    assert report["refusals_by_resource"] == {"link": 2, "gateway_cpu": 1, "other": 1, "unavailable": 1}


def test_headend_outage_is_neither_a_wait_nor_a_refusal() -> None:
    events = [(0, "request 0 10 0"), (1, "unavailable timeout"), (2, "request 0 10 0"), (5, "admitted 1 0 10")]
    session = [*events, *make_playback(5, 10, 1), (6, "close")]
    report = check_events(session, Observations(headend_outages=[(0, 4.5)]))
    assert (report["refusal_count"], report["start_wait_p99_s"]) == (0, 0.6)
    report = check_events(session)
    assert (report["refusal_count"], report["start_wait_p99_s"]) == (1, 3.1)


@pytest.mark.parametrize(
    "expect, passes",
    [
        ({"min": {"min_slack_s": 3.9}, "max": {"start_wait_p99_s": 0.1}}, True),
        ({"min": {"min_slack_s": 3.91}}, False),
        ({"max": {"start_wait_p99_s": 0.09}}, False),
        ({"min": {"rebuild_mbit": 0}}, False),
    ],
)
def test_bounds_decide_the_result(expect: dict[str, Any], passes: bool) -> None:
    assert check_events(make_session(), expect=expect)["passed"] == passes


def test_every_scenario_fails_if_all_viewers_are_refused() -> None:
    paths = list((Path(__file__).parents[2] / "scenarios").rglob("*.json"))
    assert paths
    for scenario in map(load_scenario, paths):
        context = CheckContext(Library(LIBRARY), Window.from_scenario(scenario), Observations())
        tally = check_history(format_history([(1, "request 0 0 0"), (1, "refused full")]), context)
        assert "played_units is 0, expected at least 1" in build_report(scenario, tally, Observations())["failures"]


@pytest.mark.parametrize("viewer_count, passes", [(1, True), (20, False)])
def test_run_that_serves_few_of_the_viewers_that_fit_fails(viewer_count: int, passes: bool) -> None:
    cluster, viewers = SCENARIO["cluster"] | {"link_mbit": 100}, SCENARIO["viewers"] | {"count": viewer_count}
    assert check_events(make_session(), cluster=cluster, viewers=viewers)["passed"] == passes


def test_server_crash_fails_without_a_bound() -> None:
    assert list_broken_promises(make_session(), Observations(crashed_servers=["node-3"])) == ["crashed_servers"]


def test_double_fault_does_not_excuse_a_wrong_read_back() -> None:
    observations = Observations(double_faults=[(0, 0, DURATION_S)], lost_titles=0, wrong_read_backs=1)
    assert list_broken_promises(make_session(), observations) == ["wrong_units"]


def test_command_checks_compressed_histories_and_rejects_a_truncated_one(tmp_path: Path) -> None:
    directory = RunDirectory(tmp_path)
    directory.scenario.write_text(json.dumps(SCENARIO))
    directory.library.write_bytes(LIBRARY)
    directory.histories.mkdir()
    history = format_history(make_session())
    (directory.histories / "0.log.gz").write_bytes(gzip.compress("\n".join(history).encode()))
    command = [sys.executable, "-m", "tools.checker", str(tmp_path)]

    assert json.loads(subprocess.check_output(command))["passed"]
    assert len(directory.time_series.read_text().splitlines()) == 1 + DURATION_S

    (directory.histories / "1.log").write_text("\n".join(history[:-1]))
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "1.log: the history has no finish event" in result.stderr
