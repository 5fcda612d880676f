import pytest

from tools.scenario.capacity_search import RESOLUTION, find_capacity


@pytest.mark.parametrize("capacity", [0, 1, 7, 999, 1000, 14_321])
def test_search_ends_just_below_the_first_failure(capacity: int) -> None:
    result = find_capacity(lambda count: count if count <= capacity else None, 1000)
    assert capacity * (1 - RESOLUTION) <= result <= capacity


def test_search_ends_when_admission_refuses_the_excess() -> None:
    assert find_capacity(lambda count: min(count, 1200), 1000) == 1501
