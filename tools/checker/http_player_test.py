"""Feeds the checker histories of HTTP players, and of titles with several tracks."""

import struct
from typing import Any

import pytest

from tools.checker.checker_test import DURATION_S, SCENARIO, Events, format_history, make_reconnect, replace_event
from tools.checker.history import check_history
from tools.checker.library import Library
from tools.checker.observations import Observations
from tools.checker.report import PROMISE_KEYS, build_report, compute_min_viewers
from tools.checker.tally import CheckContext, Window
from tools.scenario_file import parse_scenario

TRACK_LENGTHS = (900_000, 400_000, 100_000, 100_000)  # Two renditions and two audio tracks.
LIBRARY = struct.pack("<8s6Q", b"SCLIBRY2", 2_000_000, 1, 2, 2, 0, 50) + b"".join(
    struct.pack("<IQ", length, 16 * unit + track) for unit in range(50) for track, length in enumerate(TRACK_LENGTHS)
)


def format_receive(unit: int, rendition: int = 0, gateway_share: float = 1) -> str:
    video = f"{TRACK_LENGTHS[rendition]} {16 * unit + rendition:x}"
    return f"receive {unit} {video} 0 0 {rendition} {gateway_share} 3:100000:{16 * unit + 3:x}"


def make_playback(time: float, first_unit: int, played_count: int, **fields: Any) -> Events:
    events = [(time + 0.1, format_receive(first_unit, **fields))]
    for index in range(played_count):
        events.append((time + 0.1 + 2 * index, f"play {first_unit + index}"))
        events.append((time + 0.2 + 2 * index, format_receive(first_unit + index + 1, **fields)))
    return events


def make_start(played_count: int, player: str = "http_tuned", listed: int = 0, **fields: Any) -> Events:
    events = [(0.0, f"request 0 10 0 {player}"), (0.01, "admitted 1 - 10")]
    events += [] if player == "library" else [(0.02, f"listed {listed}")]
    return events + make_playback(0, 10, played_count, **fields)


def check_events(events: Events, observations: Observations | None = None, **cluster_keys: Any) -> dict[str, Any]:
    scenario = parse_scenario(SCENARIO | {"cluster": SCENARIO["cluster"] | cluster_keys})
    context = CheckContext(Library(LIBRARY), Window.from_scenario(scenario), observations or Observations())
    return build_report(scenario, check_history(format_history(events), context), context.observations)


def list_broken_promises(events: Events) -> list[str]:
    report = check_events(events)
    return [key for key in PROMISE_KEYS if report[key]]


def test_efficiencies_count_the_played_tracks_over_each_link_once() -> None:
    events = [*make_start(5, gateway_share=0.25), (10.1, "close")]
    report = check_events(events, nodes_per_host=4, groups=4, gateways=2, gateway_link_mbit=6)
    played_mbit = 5 * 8 / DURATION_S
    assert report["passed"] and report["gateway_byte_share"] == 0.25
    assert (report["link_efficiency"], report["system_link_efficiency"]) == (played_mbit / 8, played_mbit / 20)


@pytest.mark.parametrize("listed, rendition, expected", [(0, 0, (1, 1)), (0, 1, (0.5, 0.5)), (1, 1, (1, 0.5))], ids=str)
def test_quality_shares(listed: int, rendition: int, expected: tuple[float, float]) -> None:
    events = [*make_start(3, listed=listed, rendition=rendition), (5, "abandon")]
    report = check_events(events)
    assert report["passed"] and (report["quality_share"], report["top_quality_share"]) == expected
    slow_events = replace_event(events, "request 0 10 0 http_tuned", [(0, "request 0 10 1 http_tuned")])
    assert check_events(slow_events)["quality_share"] is None


@pytest.mark.parametrize(
    "replacement",
    [
        pytest.param(format_receive(11).replace(":b3", ":b2"), id="the samples of another audio track"),
        pytest.param(format_receive(11).rpartition(" ")[0], id="no audio"),
        pytest.param(format_receive(11, rendition=1).replace(" 1 1 3:", " 0 1 3:"), id="a lower rendition's samples"),
        pytest.param(format_receive(11) + " 2:100000:0", id="a wrong second audio track"),
    ],
)
def test_wrong_track_is_reported(replacement: str) -> None:
    events = replace_event([*make_start(2), (3, "close")], format_receive(11), [(0.2, replacement)])
    assert list_broken_promises(events) == ["wrong_units"]


def test_library_viewer_must_get_the_highest_rendition() -> None:
    assert not list_broken_promises([*make_start(2, "library"), (3, "close")])
    assert list_broken_promises([*make_start(2, "library", rendition=1), (3, "close")]) == ["wrong_units"]


@pytest.mark.parametrize("player, last_unit", [("http_tuned", 12), ("http_default", 24)])
def test_each_kind_has_its_buffer_limit(player: str, last_unit: int) -> None:
    events = [*make_start(1, player), *((0.3, format_receive(unit)) for unit in range(12, last_unit + 1)), (1, "close")]
    assert not list_broken_promises(events)
    assert list_broken_promises([*events, (0.4, format_receive(last_unit + 1))]) == ["buffer_overruns"]


SEEK = [*make_start(3), (0.5, "reported"), (4.5, "seek 3")]


@pytest.mark.parametrize(
    "events, crash_s, allowed_units",
    [
        pytest.param(make_start(3), 5, {11, 12}, id="playing"),
        pytest.param(make_start(1), 1, {0, 9, 10}, id="first report in flight"),
        pytest.param([*make_start(1), (0.5, "reported")], 1, {9, 10}, id="first report answered"),
        pytest.param(SEEK + make_playback(4.5, 3, 1), 5, {2, 3, 11, 12}, id="seek's report in flight"),
        pytest.param([*SEEK, (4.55, "reported"), *make_playback(4.5, 3, 1)], 5, {2, 3}, id="seek's report answered"),
        pytest.param(SEEK + make_playback(4.5, 3, 2), 7, {3, 4}, id="seek's report late"),
        pytest.param(make_start(3, "http_default"), 5, set(range(13)), id="no reports"),
    ],
)
def test_resume_positions(events: Events, crash_s: float, allowed_units: set[int]) -> None:
    for unit in range(16):
        expected = [] if unit in allowed_units else ["position_violations"]
        assert list_broken_promises(events + make_reconnect(crash_s, unit)) == expected


@pytest.mark.parametrize("player, allowed_units", [("http_tuned", {11, 12, 13, 14}), ("library", {13, 14})])
def test_outage_of_all_gateways_allows_the_positions_since_its_start(player: str, allowed_units: set[int]) -> None:
    for unit in range(16):
        report = check_events(make_start(5, player) + make_reconnect(9, unit), Observations(report_outages=[(5, 8)]))
        assert report["position_violations"] == (unit not in allowed_units)


@pytest.mark.parametrize("group, expected_count", [(0, 0), (1, 1)])
def test_stall_is_excused_only_in_the_group_that_was_looked_up(group: int, expected_count: int) -> None:
    report = check_events([*make_start(2), (0.05, f"group {group}")], Observations(double_faults=[(0, 3, 30)]))
    assert report["unexcused_stalled_viewers"] == expected_count


@pytest.mark.parametrize("player, expected_wait_s", [("http_tuned", 1.1), ("library", 3.1)])
def test_outage_of_all_gateways_is_no_wait_for_an_http_player(player: str, expected_wait_s: float) -> None:
    events = [(0, f"request 0 10 0 {player}"), (5, "admitted 1 - 10"), *make_playback(5, 10, 1), (6, "close")]
    report = check_events(events, Observations(headend_outages=[(0, 2)], gateway_outages=[(1, 4)]))
    assert report["start_wait_p99_s"] == expected_wait_s


def test_gateway_that_only_cannot_open_playbacks_allows_no_older_position() -> None:
    report = check_events(make_start(5) + make_reconnect(9, 12), Observations(gateway_outages=[(5, 8)]))
    assert report["position_violations"] == 1


@pytest.mark.parametrize("player", ["library", "http_tuned"])
def test_error_before_the_admission_is_not_excused_by_every_group(player: str) -> None:
    events = [(4.0, f"request 0 10 0 {player}"), (4.1, "error internal")]
    assert check_events(events, Observations(double_faults=[(1, 3, 30)]))["unexcused_stalled_viewers"] == 1


@pytest.mark.parametrize(
    "cluster, audio_track_count, players, fitting_count",
    [
        ({}, 0, {"library": 1}, 360),
        ({"nodes_per_host": 8}, 0, {"library": 1}, 45),
        ({}, 8, {"library": 1}, 360 / 2.024),
        ({"gateways": 2, "gateway_link_mbit": 10}, 0, {"http_default": 1}, 8),
        ({"gateways": 1, "gateway_link_mbit": 10}, 0, {"library": 0.5, "http_tuned": 0.5}, 188),
    ],
)
def test_default_bound_of_viewers_follows_the_capacity(
    cluster: dict[str, int], audio_track_count: int, players: dict[str, float], fitting_count: float
) -> None:
    changes = {
        "cluster": SCENARIO["cluster"] | {"groups": 8, "group_size": 10, "link_mbit": 10} | cluster,
        "library": SCENARIO["library"] | {"bitrate_mbit": [1, 1], "audio_tracks": audio_track_count},
        "viewers": SCENARIO["viewers"] | {"count": 1000, "players": players},
    }
    assert compute_min_viewers(parse_scenario(SCENARIO | changes)) == pytest.approx(fitting_count / 4)
