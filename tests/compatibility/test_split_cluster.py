"""A title that 0.3.0 has split over two groups is reunited, and keeps its content and its positions."""

import hashlib
import json
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from tests.compatibility.split_cluster import POSITION_S, SplitState
from tests.compatibility.test_stored_clusters import set_wall_clock
from tests.support.api_calls import get_metric, wait_for_catalog
from tests.support.hls_client import HlsClient, issue_url, resume_playback
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.title_replicas import list_replicas


def extract_cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> SplitState:
    """The next call of start_cluster opens the stored cluster."""
    directory = tmp_path / "cluster-0"
    directory.mkdir()
    archive_path = Path(__file__).with_name("split_cluster_0.3.0.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive_path, "-C", directory], check=True)
    expected = SplitState(**json.loads((directory / "expected.json").read_text()))
    set_wall_clock(monkeypatch, tmp_path, expected.unix_time_s + 86400)
    return expected


@pytest.mark.parametrize("catalog_source", ["etcd", "nodes"])
def test_split_title_is_reunited(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, catalog_source: str
) -> None:
    expected = extract_cluster(tmp_path, monkeypatch)
    if catalog_source == "nodes":
        shutil.rmtree(tmp_path / "cluster-0/data/etcd-0")
    cluster = start_cluster()

    def count_replicas() -> list[int]:
        return sorted(group["replica_count"] for group in cluster.run_json("catalog", "summary")["groups"])

    wait_until(lambda: count_replicas() == [0, 2], "one group has both renditions, and the other none", 60)
    assert sorted(replica["rendition"] for replica in list_replicas(cluster, "film")) == [0, 1]
    for rendition, sha256 in enumerate(expected.rendition_sha256s):
        path = tmp_path / f"{rendition}.mp4"
        cluster.run("export", "film", "--rendition", rendition, "-o", path)
        assert hashlib.sha256(path.read_bytes()).hexdigest() == sha256
    client, position_s = resume_playback(cluster, issue_url(cluster, "film"), expected.stream_id)
    assert b"mdat" in client.fetch_body("1/0/3.m4s")
    assert POSITION_S - 2 <= position_s <= POSITION_S
    assert HlsClient(cluster, issue_url(cluster, "film")).renditions == [0, 1]


def test_split_title_that_loses_a_group_counts_as_damaged(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Group 1 is down from the first start on, and is abandoned with one of the two renditions."""
    extract_cluster(tmp_path, monkeypatch)
    shutil.copytree(tmp_path / "cluster-0/data", tmp_path / "split-data")
    cluster = start_cluster()  # It writes the configuration, but needs all groups, so the reunion must be undone.
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    (tmp_path / "split-data").rename(cluster.directory / "data")
    cluster.start_processes("etcd-0", "headend-0", "node-0", "node-1", "node-2")
    arguments = ("groups", "abandon", 1, "--accept-data-loss")
    wait_until(lambda: cluster.attempt(*arguments).returncode == 0, "group 1 is abandoned", 40, 1)
    wait_for_catalog(cluster)
    wait_until(lambda: cluster.list_title_names("--damaged") == ["film"], "the title is listed as damaged", 10)
    assert cluster.attempt("verify").returncode == 1
    assert cluster.run_json("catalog", "summary")["damaged_title_count"] == 1
    wait_until(lambda: get_metric(cluster.headend_addresses[0], "catalog_damaged_titles") == 1, "the gauge is 1", 10)
