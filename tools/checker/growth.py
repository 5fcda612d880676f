"""Estimates how much memory, descriptors and disk use grow during a long run."""

from collections.abc import Callable
from itertools import accumulate
from statistics import quantiles

from tools.checker.observations import Observations
from tools.checker.tally import Tally

# The trend is taken from the samples after this time, and needs at least MIN_TREND_S of them.
WARM_UP_S = 600
MIN_TREND_S = 600

COLUMNS_BY_REPORT_KEY = {
    **{f"{role}_rss_growth_mib": f"max_{role}_rss_mib" for role in ("node", "headend", "etcd")},
    **{f"{role}_heap_growth_mib": f"max_{role}_heap_mib" for role in ("node", "headend", "etcd")},
    "node_descriptor_growth": "max_node_other_descriptors",
    **{f"{role}_descriptor_growth": f"max_{role}_descriptors" for role in ("headend", "etcd")},
    **{f"{role}_disk_growth_mib": f"total_{role}_disk_mib" for role in ("node", "etcd")},
}


def compute_quartile_change(values: list[float]) -> float:
    middle_index = len(values) // 2
    return quantiles(values[middle_index:])[0] - quantiles(values[:middle_index])[0]


def estimate_slope(observations: Observations, column: str, get_x: Callable[[int], float]) -> float | None:
    """Returns the slope of `column` over `get_x(second)` between the lower quartiles of the period's two halves.

    Unlike a least-squares fit, it ignores the peaks and dips of single faults.
    """
    rows = [row for row in observations.samples if column in row and row["second"] >= WARM_UP_S]
    if not rows or rows[-1]["second"] < WARM_UP_S + MIN_TREND_S:
        return None
    x_change = compute_quartile_change([get_x(int(row["second"])) for row in rows])
    return compute_quartile_change([row[column] for row in rows]) / x_change if x_change else None


def compute_growth(
    tally: Tally, observations: Observations, duration_s: float, group_size: int
) -> dict[str, float | None]:
    figures = {
        key: estimate_slope(observations, column, lambda second: second / (duration_s - WARM_UP_S))
        for key, column in COLUMNS_BY_REPORT_KEY.items()
    }
    stream_counts = list(accumulate(tally.series[second, "new_streams"] for second in range(int(duration_s) + 1)))
    figures["position_bytes_per_stream"] = estimate_slope(
        observations, "position_archive_bytes", lambda second: stream_counts[min(second, int(duration_s))] * group_size
    )
    return figures
