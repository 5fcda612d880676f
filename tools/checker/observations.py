"""What the runner saw of the servers and the kernel. Times are seconds from the start of the viewers."""

import json
from dataclasses import dataclass, field, replace
from pathlib import Path

# The time in which the streams of a group with too many faults move to other replicas.
MAX_MOVE_S = 15.0
# With fewer, the account shards cannot do without a group, so no stream leaves one that has lost its read quorum.
MIN_GROUPS_FOR_MOVES = 3


@dataclass
class Observations:
    """The defaults apply to histories that were collected without the runner."""

    tls: bool | None = None
    # Periods (start, end) in which no head-end was up.
    headend_outages: list[tuple[float, float]] = field(default_factory=list)
    # Periods (start, end) in which no gateway could open a playback.
    gateway_outages: list[tuple[float, float]] = field(default_factory=list)
    # Periods (start, end) in which no gateway could store a position report, which needs no head-end.
    report_outages: list[tuple[float, float]] = field(default_factory=list)
    # Periods (group, start, end) in which more than `parity_count` nodes of a group were faulty.
    double_faults: list[tuple[int, float, float]] = field(default_factory=list)
    # Periods (group, start, end) in which too few nodes of a group were reachable for a read quorum.
    quorum_losses: list[tuple[int, float, float]] = field(default_factory=list)
    crashed_servers: list[str] = field(default_factory=list)
    lost_titles: int | None = None
    unreadable_titles: int | None = None  # Unlike `lost_titles`, it includes the losses that faults excuse.
    wrong_read_backs: int = 0
    failed_ingests: int | None = None
    saved_titles: int | None = None
    acknowledged_revocations: int | None = None
    lost_revocations: int | None = None
    # The sums of the link rates of the slot holders and of the gateways, if they differ from the scenario's.
    node_links_mbit: float | None = None
    gateway_links_mbit: float | None = None

    # Figures of the measurement window.
    host_cpu_s: float | None = None
    node_cpu_s: float | None = None
    server_cpu_s: float | None = None  # Includes the gateways.
    reconstruction_mean_s: float | None = None
    max_reconstruction_ingress_ratio: float | None = None
    rebuild_mbit: float | None = None
    max_catch_up_s: float | None = None
    degraded_groups_at_end: int | None = None
    storage_overhead: float | None = None
    replica_overhead: float | None = None
    max_node_rss_mib: float | None = None
    max_headend_rss_mib: float | None = None
    max_gateway_rss_mib: float | None = None

    # One row for each second, from a column name to its value.
    samples: list[dict[str, float]] = field(default_factory=list)

    def get_uptime(self, start: float, end: float, needs_gateway: bool) -> float:
        """Returns the part of the period in which a head-end was up, and also a gateway if `needs_gateway`."""
        uptime_s = end - start
        for outage_start, outage_end in sorted(self.headend_outages + (self.gateway_outages if needs_gateway else [])):
            uptime_s -= get_overlap(start, end, outage_start, outage_end)
            start = max(start, outage_end)
        return uptime_s

    def limit_excuses(self, group_count: int, replica_count: int) -> "Observations":
        """Ends each group's periods after MAX_MOVE_S if every title has a replica in a group without such faults."""

        def limit_period(group: int, start: float, end: float) -> tuple[int, float, float]:
            failed_groups = {other for other, *period in self.double_faults if get_overlap(start, end, *period)}
            lost_groups = {other for other, *period in self.quorum_losses if get_overlap(start, end, *period)}
            has_shards = not lost_groups or (len(lost_groups) == 1 and group_count >= MIN_GROUPS_FOR_MOVES)
            can_move = has_shards and len(failed_groups | {group}) < replica_count
            return group, start, min(end, start + MAX_MOVE_S) if can_move else end

        return replace(
            self,
            double_faults=[limit_period(*period) for period in self.double_faults],
            quorum_losses=[limit_period(*period) for period in self.quorum_losses],
        )


def get_overlap(start: float, end: float, other_start: float, other_end: float) -> float:
    return max(0.0, min(end, other_end) - max(start, other_start))


def load_observations(path: Path) -> Observations:
    return Observations(**json.loads(path.read_text())) if path.exists() else Observations()
