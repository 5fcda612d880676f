"""Computes the report from a tally and the runner's observations, and applies the scenario's expectations."""

import math
from collections import Counter
from typing import Any

from tools.checker.growth import compute_growth
from tools.checker.observations import Observations
from tools.checker.tally import Tally, Window
from tools.scenario_file import Scenario, ScenarioError

Figures = dict[str, float | None]

# A viewer asks up to four nodes in turn, each for at most 0.5 s.
MAX_UNPAUSE_WAIT_S = 2.5
PROMISE_KEYS = (
    "stalled_viewers",
    "buffer_overruns",
    "wrong_units",
    "position_violations",
    "lost_titles",
    "lost_revocations",
    "refused_admitted_viewers",
    "crashed_servers",
)
# A scenario without a bound of its own must play to this share of the viewers that certainly fit.
MIN_SERVED_SHARE = 0.25
FULL_CHAIN_EFFICIENCY, GATEWAY_EFFICIENCY = 0.45, 0.8
AUDIO_TRACK_MBIT = 0.128
# What the CPU of any host that can run a scenario carries.
MIN_HOST_MBIT, MIN_HOST_VIEWER_COUNT = 2000, 1000
# The time in which a stall reaches the head-end, by way of a node's status.
STALL_REPORT_S = 1.0


def get_percentile(values: list[float], percent: float) -> float | None:
    """Returns the nearest-rank percentile."""
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1] if values else None


def compute_ratio(numerator: float, denominator: float | None) -> float | None:
    return numerator / denominator if denominator else None


def count_admissions_during_stalls(tally: Tally) -> int:
    """Counts the new streams of a group in which a viewer had been stalled for STALL_REPORT_S or more."""
    changes = [(time, group, 0) for group, time in tally.admission_times]
    for group, start, end in tally.stall_periods:
        if start + STALL_REPORT_S < end:
            changes += [(start + STALL_REPORT_S, group, 1), (end, group, -1)]
    stalled_counts: Counter[int] = Counter()
    admission_count = 0
    for _, group, change in sorted(changes):
        stalled_counts[group] += change
        admission_count += change == 0 and stalled_counts[group] > 0
    return admission_count


def sum_link_rates(scenario: Scenario, observations: Observations) -> tuple[float, float]:
    """Returns the Mbit/s of the links of all slot holders and of all gateways. A shared link counts once."""
    cluster = scenario.cluster
    node_mbit, gateway_mbit = observations.node_links_mbit, observations.gateway_links_mbit
    if node_mbit is None:
        node_mbit = cluster.holder_host_count * cluster.link_mbit
    return node_mbit, cluster.gateways * cluster.gateway_link_mbit if gateway_mbit is None else gateway_mbit


def compute_figures(scenario: Scenario, tally: Tally, observations: Observations) -> Figures:
    def list_viewers(report_key: str) -> list[str]:
        return [violation.viewer for violation in tally.violations if violation.report_key == report_key]

    window, cluster = Window.from_scenario(scenario), scenario.cluster
    node_links_mbit, gateway_links_mbit = sum_link_rates(scenario, observations)
    efficiency_mbit, efficiency_s = tally.sums["efficiency_bytes"] * 8e-6, window.end - window.efficiency_start
    played_gbit = tally.sums["played_bytes"] * 8e-9
    return {
        "stalled_viewers": len(set(list_viewers("stalled_viewers"))),
        "buffer_overruns": len(list_viewers("buffer_overruns")),
        "wrong_units": len(list_viewers("wrong_units")) + observations.wrong_read_backs,
        "position_violations": len(list_viewers("position_violations")),
        "lost_titles": observations.lost_titles,
        "unreadable_titles": observations.unreadable_titles,
        "refused_admitted_viewers": len(set(list_viewers("refused_admitted_viewers"))),
        "unexcused_stalled_viewers": len(set(list_viewers("unexcused_stalled_viewers"))),
        "stalled_viewers_at_end": len(list_viewers("stalled_viewers_at_end")),
        "last_underrun_s": tally.maximums.get("last_underrun_s", 0),
        "last_stall_end_s": max((end for _, _, end in tally.stall_periods), default=0),
        "admissions_during_stalls": count_admissions_during_stalls(tally),
        "played_units": tally.played_unit_count,
        "viewers_mean": compute_ratio(tally.sums["watched_us"] / 1e6, window.end - window.start),
        "refusal_count": tally.sums["refusals"],
        "link_efficiency": compute_ratio(efficiency_mbit, node_links_mbit * efficiency_s),
        "system_link_efficiency": compute_ratio(efficiency_mbit, (node_links_mbit + gateway_links_mbit) * efficiency_s),
        "quality_share": compute_ratio(tally.sums["quality_bytes"], tally.sums["listed_quality_bytes"]),
        "top_quality_share": compute_ratio(tally.sums["quality_bytes"], tally.sums["top_quality_bytes"]),
        "gateway_byte_share": compute_ratio(tally.sums["gateway_bytes"], tally.sums["played_bytes"]),
        "min_slack_s": tally.min_slack_s if tally.min_slack_s < math.inf else None,
        "final_slack_p10_s": get_percentile(tally.final_slacks, 10),
        "start_wait_p50_s": get_percentile(tally.start_waits, 50),
        "start_wait_p99_s": get_percentile(tally.start_waits, 99),
        "seek_wait_p50_s": get_percentile(tally.seek_waits, 50),
        "seek_wait_p99_s": get_percentile(tally.seek_waits, 99),
        "duplicate_byte_ratio": compute_ratio(tally.sums["duplicate_bytes"], tally.sums["played_bytes"]),
        "max_sender_switches": tally.maximums.get("max_sender_switches", 0),
        "reconstructed_units": tally.sums["reconstructed_units"],
        "reconstruction_mean_s": observations.reconstruction_mean_s,
        "max_reconstruction_ingress_ratio": observations.max_reconstruction_ingress_ratio,
        "rebuild_mbit": observations.rebuild_mbit,
        "max_catch_up_s": observations.max_catch_up_s,
        "degraded_groups_at_end": observations.degraded_groups_at_end,
        "host_gbit_per_cpu_s": compute_ratio(played_gbit, observations.host_cpu_s),
        "server_gbit_per_cpu_s": compute_ratio(played_gbit, observations.server_cpu_s),
        "node_cpu_share": observations.node_cpu_s
        and compute_ratio(observations.node_cpu_s, cluster.node_cores * (window.end - window.start)),
        "storage_overhead": observations.storage_overhead,
        "replica_overhead": observations.replica_overhead,
        "max_node_rss_mib": observations.max_node_rss_mib,
        "max_headend_rss_mib": observations.max_headend_rss_mib,
        "max_gateway_rss_mib": observations.max_gateway_rss_mib,
        "max_buffer_s": tally.maximums.get("max_buffer_s"),
        "max_play_delay_s": tally.maximums.get("max_play_delay_s"),
        "max_unpause_wait_s": tally.maximums.get("max_unpause_wait_s", 0),
        "max_headend_wait_s": tally.maximums.get("max_headend_wait_s"),
        "saved_titles": observations.saved_titles,
        "failed_ingests": observations.failed_ingests,
        "acknowledged_revocations": observations.acknowledged_revocations,
        "lost_revocations": observations.lost_revocations,
        "crashed_servers": len(observations.crashed_servers),
        **compute_growth(tally, observations, scenario.duration_s, cluster.group_size),
    }


def validate_expectation(scenario: Scenario) -> None:
    report_keys = compute_figures(scenario, Tally(), Observations())
    for key in scenario.expectation.minimums | scenario.expectation.maximums:
        if key not in report_keys:
            raise ScenarioError(f"scenario.expect: {key!r} is not a report key; expected one of {list(report_keys)}")


def compute_min_viewers(scenario: Scenario) -> float:
    """Returns the default lower bound of viewers_mean. A run that serves fewer viewers has not tested the promises."""
    cluster = scenario.cluster
    bitrate_mbit = scenario.mean_bitrate_mbit + scenario.audio_track_count * AUDIO_TRACK_MBIT
    node_mbit = min(cluster.link_mbit / cluster.nodes_per_host, cluster.disk_mib_s * 8 or math.inf)
    if cluster.disk_iops:  # A viewer reads a unit of its video and one of its audio every 2 s.
        node_mbit = min(node_mbit, cluster.disk_iops * bitrate_mbit)
    mbit = min(cluster.slot_count * node_mbit * FULL_CHAIN_EFFICIENCY, MIN_HOST_MBIT)
    viewer_count = min(scenario.viewer_count, mbit / bitrate_mbit, MIN_HOST_VIEWER_COUNT)
    # Several gateways reserve for the loss of one. A cluster without gateways serves HTTP players in a peer's trial.
    gateway_mbit = max(cluster.gateways - 1, 1) * cluster.gateway_link_mbit if cluster.gateways else math.inf
    excess_count = viewer_count * scenario.http_player_fraction - gateway_mbit * GATEWAY_EFFICIENCY / bitrate_mbit
    return MIN_SERVED_SHARE * (viewer_count - max(0, excess_count))


def list_failures(scenario: Scenario, figures: Figures) -> list[str]:
    """A bound on a figure that does not apply fails: the scenario did not exercise what it tests."""
    expectation = scenario.expectation
    failures = [
        f"{key} is {figures[key]}, expected 0"
        for key in PROMISE_KEYS
        if figures[key] and not (key == "stalled_viewers" and expectation.stalls_allowed)
    ]
    default_minimums = {} if figures["viewers_mean"] is None else {"viewers_mean": compute_min_viewers(scenario)}
    if scenario.offered_viewer_count:
        default_minimums["played_units"] = 1
    minimums = default_minimums | expectation.minimums
    maximums = {"max_unpause_wait_s": MAX_UNPAUSE_WAIT_S} | expectation.maximums
    for bounds, sign, relation in ((minimums, 1, "at least"), (maximums, -1, "at most")):
        for key, bound in bounds.items():
            value = figures[key]
            if value is None or sign * (value - bound) < 0:
                failures.append(f"{key} is {value}, expected {relation} {bound:g}")
    return failures


def build_report(scenario: Scenario, tally: Tally, observations: Observations) -> dict[str, Any]:
    figures = {key: value and round(value, 6) for key, value in compute_figures(scenario, tally, observations).items()}
    failures = list_failures(scenario, figures)
    refusals = {key.partition(":")[2]: count for key, count in tally.sums.most_common() if key.startswith("refusals:")}
    summary = {"name": scenario.name, "passed": not failures, "failures": failures, "tls": observations.tls}
    return summary | figures | {"refusals_by_resource": refusals}
