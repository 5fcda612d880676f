"""The findings and sums of one or more histories."""

import math
from collections import Counter
from dataclasses import dataclass, field

from tools.checker.library import Library
from tools.checker.observations import Observations
from tools.scenario_file import Scenario

SLACK_BINS_PER_SECOND = 100
# The time in which a viewer replaces the connections that a congestion has silenced, and refills its buffer.
CONGESTION_RECOVERY_S = 10.0


@dataclass(frozen=True, order=True)
class Violation:
    time: float
    report_key: str
    viewer: str
    description: str


@dataclass
class Tally:
    violations: list[Violation] = field(default_factory=list)
    # The history lines around the earliest violations.
    excerpts: dict[Violation, list[str]] = field(default_factory=dict)
    # Keyed by (second, column) and by (second, slack bin).
    series: Counter[tuple[int, str]] = field(default_factory=Counter)
    slack_histogram: Counter[tuple[int, int]] = field(default_factory=Counter)
    played_unit_count: int = 0
    # (group, start, end) of each underrun of a viewer that is not slow, and (group, time) of each new stream.
    stall_periods: list[tuple[int, float, float]] = field(default_factory=list)
    admission_times: list[tuple[int, float]] = field(default_factory=list)

    # The rest covers the measurement window.
    sums: Counter[str] = field(default_factory=Counter)
    maximums: dict[str, float] = field(default_factory=dict)
    min_slack_s: float = math.inf
    final_slacks: list[float] = field(default_factory=list)
    start_waits: list[float] = field(default_factory=list)
    seek_waits: list[float] = field(default_factory=list)

    def record_maximum(self, key: str, value: float) -> None:
        if value > self.maximums.get(key, -math.inf):
            self.maximums[key] = value

    def merge(self, other: "Tally") -> None:
        self.violations += other.violations
        self.excerpts |= other.excerpts
        self.series.update(other.series)
        self.slack_histogram.update(other.slack_histogram)
        self.played_unit_count += other.played_unit_count
        self.stall_periods += other.stall_periods
        self.admission_times += other.admission_times
        self.sums.update(other.sums)
        for key, value in other.maximums.items():
            self.record_maximum(key, value)
        self.min_slack_s = min(self.min_slack_s, other.min_slack_s)
        self.final_slacks += other.final_slacks
        self.start_waits += other.start_waits
        self.seek_waits += other.seek_waits


@dataclass(frozen=True)
class Window:
    """The measurement window."""

    start: float
    efficiency_start: float  # The first kill, if that is later than `start`.
    end: float

    @staticmethod
    def from_scenario(scenario: Scenario) -> "Window":
        first_kill = next((event.at_s for event in scenario.events if event.action == "kill"), 0)
        return Window(scenario.measure_from_s, max(scenario.measure_from_s, first_kill), scenario.duration_s)


@dataclass
class CheckContext:
    """What the checks of one history's viewers share."""

    library: Library
    window: Window
    observations: Observations
    congestions: list[tuple[float, float]] = field(default_factory=list)  # (start, end) on the viewers' path.
    tally: Tally = field(default_factory=Tally)

    def is_congested(self, time: float) -> bool:
        return any(start <= time < end + CONGESTION_RECOVERY_S for start, end in self.congestions)

    def add_count(self, time: float, column: str, amount: int = 1) -> None:
        """Adds `amount` to the time series and, if `time` is in the window, to the sums."""
        self.tally.series[int(time), column] += amount
        if time >= self.window.start:
            self.tally.sums[column] += amount
