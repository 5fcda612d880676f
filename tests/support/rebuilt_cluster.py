"""A cluster that is rebuilt with the keys of a lost one, and the signed URLs that both accept."""

import shutil
from typing import Any

from tests.support.fixture_types import StartCluster
from tests.support.local_cluster import LocalCluster


def sign_url(cluster: LocalCluster, **fields: str) -> Any:
    return cluster.request("POST", "/v1/urls", {"title": "film", **fields}).json


def open_url(cluster: LocalCluster, url: Any) -> int:
    return cluster.request("GET", cluster.gateway_url + url["hls_path"], role=None).status


def rebuild_cluster(start_cluster: StartCluster, lost: LocalCluster, **flags: float) -> LocalCluster:
    """Stops `lost`, and starts an empty cluster with its keys."""
    lost.down()
    shutil.copytree(lost.directory / "secrets", lost.directory.with_name("cluster-1") / "secrets")
    return start_cluster(group_size=3, spares=0, **flags)
