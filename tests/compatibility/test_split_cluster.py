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
from tests.support.hls_client import HlsClient, issue_url, resume_playback
from tests.support.local_cluster import LocalCluster
from tests.support.polling import wait_until
from tests.support.title_replicas import list_replicas


@pytest.mark.parametrize("catalog_source", ["etcd", "nodes"])
def test_split_title_is_reunited(
    start_cluster: Callable[..., LocalCluster], tmp_path: Path, monkeypatch: pytest.MonkeyPatch, catalog_source: str
) -> None:
    directory = tmp_path / "cluster-0"
    directory.mkdir()
    archive_path = Path(__file__).with_name("split_cluster_0.3.0.tar.xz")
    subprocess.run(["tar", "--extract", "--file", archive_path, "-C", directory], check=True)
    if catalog_source == "nodes":
        shutil.rmtree(directory / "data/etcd-0")
    expected = SplitState(**json.loads((directory / "expected.json").read_text()))
    set_wall_clock(monkeypatch, tmp_path, expected.unix_time_s + 86400)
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
