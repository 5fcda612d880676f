"""Waits for conditions of a running cluster."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def wait_until(get_value: Callable[[], T | None], description: str, timeout_s: float = 30) -> T:
    """Polls `get_value` and returns its first true value. `description` names the condition in the failure."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}"
        time.sleep(0.1)
    return value
