"""Estimates what a scenario's viewers need of the machines that run them."""

import math

from tools.scenario_file import PATH_COUNT, Scenario

DESCRIPTORS_PER_SHARD = 15_000
# The load that keeps a viewer process below about half of a core.
LIBRARY_MBIT_PER_SHARD, LIBRARY_VIEWERS_PER_SHARD = 1500, 400
HTTP_MBIT_PER_SHARD, HTTP_PLAYERS_PER_SHARD = 3000, 750
DOWNLINK_COST_FACTOR = 2  # An emulated downlink reads in small pieces.
# Resident memory for each library viewer, in seconds of its media: a prefix XOR, a share of the units in flight,
# fragmentation. An HTTP player keeps no media.
RESERVED_MEDIA_S, RESERVED_MEDIA_WITHOUT_PREFIX_S = 2.8, 0.6
SESSION_MIB = 0.04  # The state of a viewer and its connections. Reserved memory has huge pages.


def estimate_peak_mbit(scenario: Scenario) -> float:
    cluster = scenario.cluster
    offered_mbit = scenario.offered_viewer_count * scenario.mean_bitrate_mbit
    return min(offered_mbit, cluster.holder_host_count * cluster.link_mbit)


def choose_shard_count(scenario: Scenario, core_count: float = math.inf) -> int:
    """Returns the number of viewer processes. CPU time is no reason for more than `core_count`."""
    viewer_count, mbit = scenario.offered_viewer_count, estimate_peak_mbit(scenario)
    if "downlink_mbit" in scenario.document["viewers"]:
        mbit *= DOWNLINK_COST_FACTOR
    library_count = max(mbit / LIBRARY_MBIT_PER_SHARD, viewer_count / LIBRARY_VIEWERS_PER_SHARD)
    http_count = max(mbit / HTTP_MBIT_PER_SHARD, viewer_count / HTTP_PLAYERS_PER_SHARD)
    count_for_cpu = library_count + scenario.http_player_fraction * (http_count - library_count)
    count_for_descriptors = viewer_count * scenario.cluster.group_size / DESCRIPTORS_PER_SHARD
    min_count = max(1, min(count_for_cpu, core_count), count_for_descriptors)
    multiple = PATH_COUNT if scenario.congestions else 1
    return multiple * math.ceil(min_count / multiple)


def estimate_reserved_mib(scenario: Scenario) -> float:
    """Returns the memory that all viewer processes together make resident before the start."""
    reserved_s = RESERVED_MEDIA_WITHOUT_PREFIX_S if scenario.cluster.reconstruction else RESERVED_MEDIA_S
    library_mbit = estimate_peak_mbit(scenario) * scenario.player_fractions.get("library", 0)
    return library_mbit / 8 * reserved_s + scenario.viewer_count * SESSION_MIB
