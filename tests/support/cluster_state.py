"""Queries and faults for the tests of the control plane."""

import contextlib
import os
import signal
from collections.abc import Iterator
from typing import Any

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until


@contextlib.contextmanager
def pause_process(pid: int) -> Iterator[None]:
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def get_server(cluster: LocalCluster, name: str) -> Any:
    """Returns the status entry of a node, head-end or etcd member."""
    status = cluster.get_status()
    return next(
        server for kind in ("nodes", "headends", "metadata") for server in status[kind] if server["name"] == name
    )


def is_admitting(cluster: LocalCluster) -> bool:
    """Requests a stream of the title "film"."""
    with contextlib.suppress(OSError):
        return cluster.request("POST", "/v1/streams", {"title": "film"}).status == 200
    return False


def list_event_types(cluster: LocalCluster) -> list[str]:
    return [event["type"] for event in cluster.get_status()["events"]]


def wait_for_event(cluster: LocalCluster, event_type: str, count: int = 1) -> None:
    wait_until(lambda: list_event_types(cluster).count(event_type) >= count, f"{event_type} has occurred {count} times")


def wait_for_state(cluster: LocalCluster, name: str, state: str) -> None:
    wait_until(lambda: get_server(cluster, name)["state"] == state, f"{name} is {state}")


def wait_for_ready_groups(cluster: LocalCluster, group_count: int = 1) -> None:
    def count_ready_groups() -> int:
        return sum(group["redundancy"] == "full" and group["is_admitting"] for group in cluster.get_status()["groups"])

    wait_until(lambda: count_ready_groups() == group_count, f"{group_count} groups have full redundancy")
