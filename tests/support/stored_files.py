"""Inspects and damages the replica files of a local cluster; see docs/formats/replica-files.md."""

import re
import shutil
import urllib.request
from pathlib import Path
from typing import Any

from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until


def list_replica_files(node: Any, pattern: str = "*") -> list[Path]:
    return sorted(Path(node["data_directory"], "replicas").glob(pattern))


def flip_byte(path: Path, offset: int = 0) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))


def corrupt_middle_stripe(cluster: LocalCluster) -> list[tuple[Path, int]]:
    """Flips the middle byte of each slot's file of the only title. Returns the paths and offsets."""
    paths = [path for node in cluster.get_status()["nodes"] for path in list_replica_files(node, "*.layer0")]
    flips = [(path, path.stat().st_size // 2) for path in paths]
    for path, offset in flips:
        flip_byte(path, offset)
    return flips


def destroy_node(cluster: LocalCluster, group: int, slot: int) -> Any:
    """Kills the slot's holder and erases its disk. Returns the status entry that it had."""
    node = cluster.kill_node(group, slot)
    shutil.rmtree(node["data_directory"])
    return node


def wait_for_full_redundancy(cluster: LocalCluster, replaced_node: Any = None) -> None:
    """Also waits until `replaced_node`, if given, holds no slot."""

    def is_redundant() -> bool:
        status = cluster.get_status()
        holder_ids = [node["node_id"] for node in status["nodes"] if node["slot"] is not None]
        is_replaced = replaced_node is None or replaced_node["node_id"] not in holder_ids
        return is_replaced and all(group["redundancy"] == "full" for group in status["groups"])

    wait_until(is_redundant, "every group has full redundancy", 60)


def read_node_metric(node: Any, name: str) -> float:
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics", timeout=10) as response:
        return float(re.findall(rf"^stripecast_{name} (\S+)", response.read().decode(), re.MULTILINE)[0])
