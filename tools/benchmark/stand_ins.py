"""Adds groups of stand-in nodes (admission/nodes_main.cc) to a local cluster with one real group."""

import subprocess
from contextlib import ExitStack

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import make_command
from tools.scenario.sampler import read_process_usage

GROUP_SIZE = 8
NODES_PER_PROCESS = 40


def start_groups(cluster: LocalCluster, group_count: int, stack: ExitStack) -> list[int]:
    """Returns the ids of the processes that run the stand-in nodes."""
    node_count, pids = GROUP_SIZE * group_count, []
    for first_index in range(0, node_count, NODES_PER_PROCESS):
        command = make_command(
            f"--key-file={cluster.key_file}",
            f"--headend={cluster.read_config('headend-0')['listen']}",
            f"--data-directory={cluster.directory / 'data'}",
            f"--first-index={first_index}",
            f"--count={min(NODES_PER_PROCESS, node_count - first_index)}",
            program="admission-nodes",
        )
        process = stack.enter_context(subprocess.Popen(command))
        stack.callback(process.kill)
        pids.append(process.pid)
    body = {"count": 1 + group_count}
    wait_until(lambda: cluster.request("POST", "/v1/groups", body).status == 200, "the groups are formed", 120)
    wait_until(lambda: all(group["is_admitting"] for group in cluster.get_status()["groups"]), "all groups admit", 120)
    wait_until(lambda: cluster.request("GET", "/v1/catalog").status == 200, "the catalog has every group")
    return pids


def read_usage(pids: list[int]) -> tuple[float, float]:
    """Returns the total CPU seconds of the processes, and the largest resident size in MiB."""
    cpu_times_s, resident_sizes_mib = zip(*map(read_process_usage, pids))
    return sum(cpu_times_s), max(resident_sizes_mib)
