"""Groups of stand-in nodes (admission/nodes_main.cc), and titles without media in them."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.programs import make_command
from tools.scenario.sampler import read_process_usage

GROUP_SIZE = 8
NODES_PER_PROCESS = 40
MAX_ATTEMPT_COUNT = 5


class StandIns:
    def __init__(self, cluster: LocalCluster, stack: ExitStack, first_port: int = 0) -> None:
        """With a `first_port`, each node keeps its address through a restart."""
        self.processes: list[subprocess.Popen[bytes]] = []
        self._cluster, self._first_port, self._node_count = cluster, first_port, 0
        stack.callback(self.kill_processes)

    def add_groups(self, group_count: int) -> None:
        """Returns when they admit streams. They share no process with earlier groups."""
        cluster = self._cluster
        body = {"count": len(cluster.get_status()["groups"]) + group_count}
        end_index = self._node_count + GROUP_SIZE * group_count
        for first_index in range(self._node_count, end_index, NODES_PER_PROCESS):
            command = make_command(
                f"--key-file={cluster.key_file}",
                *(
                    f"--headend={cluster.read_config(entry['name'])['listen']}"
                    for entry in cluster.get_status()["headends"]
                ),
                f"--data-directory={cluster.directory / 'data'}",
                f"--first-index={first_index}",
                f"--first-port={self._first_port}",
                f"--count={min(NODES_PER_PROCESS, end_index - first_index)}",
                program="admission-nodes",
            )
            self.processes.append(subprocess.Popen(command))
        self._node_count = end_index
        wait_until(lambda: cluster.request("POST", "/v1/groups", body).status == 200, "the groups are formed", 180)
        self.wait_for_groups()

    def wait_for_groups(self) -> None:
        cluster = self._cluster
        wait_until(lambda: all(group["is_admitting"] for group in cluster.get_status()["groups"]), "all admit", 180)
        wait_until(lambda: cluster.request("GET", "/v1/catalog").status == 200, "the catalog has every group", 120)

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()

    def restart_processes(self) -> None:
        self.processes = [subprocess.Popen(process.args) for process in self.processes]


def publish_titles(cluster: LocalCluster, title_count: int, bits_per_second: int, real_group_count: int) -> None:
    """Publishes "title-0" and so on, of 100 minutes each, outside the first `real_group_count` groups."""
    token, data_bytes = cluster.issue_token("ingest"), 750 * bits_per_second
    rendition: dict[str, object] = {
        **dict.fromkeys(["manifest_sha256", "sha256", "source_sha256"], "0" * 64),
        "duration_us": 6_000_000_000,
        "unit_count": 3000,
        "data_bytes": data_bytes,
        "parity_bytes": data_bytes // 7,
        "max_unit_length": data_bytes // 3000,
    }

    def post_request(path: str, body: object) -> Any:
        for _ in range(MAX_ATTEMPT_COUNT):  # Many stand-ins share a thread, and can miss a timeout.
            if (response := cluster.request("POST", path, body, token=token)).status != 503:
                break
        assert response.status == 200, response.body
        return response.json

    def publish_title(index: int) -> None:
        path = f"/v1/titles/title-{index}/ingests"
        request = {"rendition_count": 1, "estimated_bytes": data_bytes, "excluded_groups": [*range(real_group_count)]}
        post_request(f"{path}/{post_request(path, request)['ingest_id']}/publish", {"renditions": [rendition]})

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(publish_title, range(title_count)))


def read_usage(pids: list[int]) -> tuple[float, float]:
    """Returns the total CPU seconds of the processes, and the largest resident size in MiB."""
    cpu_times_s, resident_sizes_mib = zip(*map(read_process_usage, pids))
    return sum(cpu_times_s), max(resident_sizes_mib)
