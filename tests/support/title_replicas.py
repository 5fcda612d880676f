"""Shows where the catalog and the nodes have a title."""

from pathlib import Path
from typing import Any
from urllib.parse import quote

from tests.support.local_cluster import LocalCluster


def list_replicas(cluster: LocalCluster, name: str) -> list[Any]:
    location = cluster.request("GET", f"/v1/titles/{quote(name, safe='')}").json
    return sorted((entry["replica"] for entry in location["replicas"]), key=lambda replica: int(replica["group"]))


def count_replica_files(cluster: LocalCluster, replica: Any) -> int:
    return len(list(Path(cluster.directory, "data").glob(f"node-*/replicas/*{replica['replica_id']}*")))
