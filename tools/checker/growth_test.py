from collections import Counter
from collections.abc import Callable

import pytest

from tools.checker.growth import compute_growth
from tools.checker.observations import Observations
from tools.checker.tally import Tally


def compute_figures(column: str, get_value: Callable[[int], float], duration_s: int = 1800) -> dict[str, float | None]:
    tally = Tally(series=Counter({(second, "new_streams"): 5 for second in range(duration_s)}))
    observations = Observations(samples=[{"second": second, column: get_value(second)} for second in range(duration_s)])
    return compute_growth(tally, observations, duration_s, group_size=8)


@pytest.mark.parametrize("leak_mib_per_s", [0, 0.001])
def test_growth_shows_a_leak_but_no_warm_up_or_peak(leak_mib_per_s: float) -> None:
    figures = compute_figures(
        "max_node_rss_mib", lambda second: min(second, 300) + (50 if second > 1700 else 0) + leak_mib_per_s * second
    )
    assert figures["node_rss_growth_mib"] == pytest.approx(1200 * leak_mib_per_s)


def test_position_bytes_are_stated_for_each_stream_and_node() -> None:
    figures = compute_figures("position_archive_bytes", lambda second: second * 5 * 8 * 90)
    assert figures["position_bytes_per_stream"] == pytest.approx(90)


def test_short_run_has_no_growth_figures() -> None:
    assert set(compute_figures("max_node_rss_mib", float, duration_s=900).values()) == {None}
