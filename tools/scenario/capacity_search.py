"""Searches for the largest viewer count that passes."""

from collections.abc import Callable

# The search ends when the bounds are within this share of each other.
RESOLUTION = 0.03


def find_capacity(measure_viewers: Callable[[int], int | None], first_count: int, step_ratio: float = 1.5) -> int:
    """Returns the largest count that passed, or 0 if even one viewer fails.

    `measure_viewers` runs a trial. It returns None for a failure, and otherwise how many of the offered viewers were
    served. A trial that passes because admission refused the excess is the maximum.
    """
    passed_count, failed_count, count = 0, None, max(1, first_count)
    while True:
        served_count = measure_viewers(count)
        if served_count is None:
            failed_count = count
        elif served_count < count * (1 - RESOLUTION):
            return count
        else:
            passed_count = count
        if failed_count is None:
            count = int(count * step_ratio) + 1
        elif failed_count - passed_count <= max(1, failed_count * RESOLUTION):
            return passed_count
        else:
            count = (passed_count + failed_count) // 2 if passed_count else int(count / step_ratio)
