"""Private namespaces for tests that mount file systems, filter packets or change the state of their process."""

import os

_VARIABLE = "STRIPECAST_TEST_IS_ISOLATED"


class KnownIssue(Exception):
    """The setup of a test succeeded, and the result is that of a known issue in the README."""


def make_isolated_command(*arguments: object) -> list[str]:
    """The command runs in new network, mount and PID namespaces. The end of the last one ends all of its processes."""
    options = ["--net", "--pid", "--mount-proc", "--kill-child", *["--map-root-user"] * (os.geteuid() != 0)]
    return [
        "unshare",
        *options,
        "sh",
        "-c",
        f'ip link set lo up && {_VARIABLE}=1 "$@"; exit',
        "sh",
        *map(str, arguments),
    ]


def has_private_namespaces() -> bool:
    return _VARIABLE in os.environ


def require_private_namespaces() -> None:
    assert has_private_namespaces(), "the test lacks the marker `isolated`"
