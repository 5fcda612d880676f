"""A restore of many titles or positions is complete, and its requests are bounded."""

import os
import random
from pathlib import Path

import pytest

from tests.support.api_calls import list_group_nodes
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.library_backups import run_proxy, store_old_streams
from tests.support.media_files import encode_test_pattern
from tests.support.polling import wait_until


def test_request_of_positions_has_at_most_64_buckets(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    original, restored = (start_cluster(group_size=3, spares=0, gateways=0) for _ in range(2))
    original.run("ingest", make_film(), "--title", "film")
    buckets = random.Random(1).sample(range(1, 4096), 5 * 64)
    store_old_streams(original, [bucket << 52 for bucket in buckets], age_s=10 * 86400)
    original.run("backup", tmp_path / "backup")
    requests: list[tuple[str, str]] = []
    with run_proxy(
        restored.headend_addresses[0], lambda request: requests.append((request.method, request.path))
    ) as port:
        report = restored.run_json("--headend", f"http://127.0.0.1:{port}", "restore", tmp_path / "backup")
    assert report["position_count"] == len(buckets)
    assert requests.count(("POST", "/v1/positions")) >= 10  # Five for the records, and five for the shards' copies.


@pytest.mark.long
def test_restore_directly_after_an_abandonment_brings_every_title(start_cluster: StartCluster, tmp_path: Path) -> None:
    title_count = 1600  # The catalog erases the records of an abandoned group in steps of 256.
    cluster = start_cluster(groups=2, group_size=3, spares=0, gateways=0, link_mbit=10_000)
    film = encode_test_pattern(cluster, "film.mkv", 1, "-s 32x18 -b:a 8k")
    (library := cluster.directory / "library").mkdir()
    for index in range(title_count):
        os.link(film, library / f"film-{index}.mkv")
    cluster.run("ingest", library, "--jobs", 16, timeout_s=600)
    cluster.run("backup", tmp_path / "backup", "--jobs", 16, timeout_s=600)
    lost_count = sum(
        cluster.call_api("GET", f"/v1/titles/film-{index}")[1]["replicas"][0]["replica"]["group"] == 1
        for index in range(title_count)
    )
    cluster.kill_processes(*list_group_nodes(cluster, 1))
    wait_until(lambda: cluster.attempt("groups", "abandon", 1, "--accept-data-loss").returncode == 0, "removal", 90)
    cluster.run("restore", tmp_path / "backup", "--jobs", 16, timeout_s=600)
    assert lost_count > 512 and cluster.list_title_names("--damaged") == []
    assert len(cluster.list_title_names()) == title_count
