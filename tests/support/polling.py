"""Waits for conditions of a running cluster."""

import time
from collections.abc import Callable
from typing import TypeVar


T = TypeVar("T")


def wait_until(
    get_value: Callable[[], T | None], description: str, timeout_s: float = 30, interval_s: float = 0.1
) -> T:
    """Polls `get_value` and returns its first true value. `description` names the condition in the failure."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timed out after {timeout_s} s waiting until {description}"
        time.sleep(interval_s)
    return value


def sleep_until(monotonic_time):
    time.sleep(max(0, monotonic_time - time.monotonic()))


def poll_until(get_value: Callable[[], T], timeout_s: float, interval_s: float = 0.1) -> T | None:
    """Returns the first true value of `get_value`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := get_value():
            return value
        time.sleep(interval_s)
    return None
