"""A backup drops only what is known to be unneeded."""

import threading
from pathlib import Path

import pytest

from tests.support.api_calls import list_account, list_group_nodes, list_replica_groups, wait_for_catalog
from tests.support.backend import Backend
from tests.support.etcd_faults import wipe_etcd
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import open_link, sign_link
from tests.support.library_backups import (
    ProxyRequest,
    ProxyResponse,
    find_title_file,
    flip_last_bit,
    list_files,
    run_proxy,
    run_refused,
    write_s3_config,
)
from tests.support.local_cluster import LocalCluster
from tests.support.minio_server import BUCKET, MinioServer
from tests.support.polling import wait_until
from tests.support.rebuilt_cluster import open_url, rebuild_cluster, sign_url

S3_LOCATION = f"s3://{BUCKET}/library"
SECOND_GROUP_CURSOR = 1 << 32


@pytest.fixture
def original(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    return cluster


def abandon_group(cluster: LocalCluster, group: int) -> None:
    wait_until(lambda: cluster.attempt("groups", "abandon", group, "--accept-data-loss").returncode == 0, "removal", 90)


def test_damaged_last_snapshot_stops_the_backup(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    location = tmp_path / "backup"
    original.run("backup", location)
    flip_last_bit(*location.glob("snapshots/*"))
    files = list_files(location)
    empty = start_cluster(group_size=3, spares=0, gateways=0)
    assert "add --drop-missing" in run_refused(empty, "backup", location, "--keep", 1)
    assert list_files(location) == files
    assert original.run_json("backup", location, "--keep", 1, "--drop-missing")["snapshot"] == 2


@pytest.mark.isolated
def test_unreadable_last_snapshot_stops_the_backup(
    start_cluster: StartCluster, original: LocalCluster, minio: MinioServer, tmp_path: Path
) -> None:
    original.run("backup", S3_LOCATION)
    empty = start_cluster(group_size=3, spares=0, gateways=0)

    def refuse_snapshot(request: ProxyRequest) -> ProxyResponse | None:
        return ProxyResponse(403) if request.method == "GET" and "/snapshots/00000001-" in request.path else None

    with run_proxy(f"127.0.0.1:{minio.port}", refuse_snapshot) as port:
        config = write_s3_config(tmp_path / "s3.toml", minio, port)
        assert "snapshots/00000001" in run_refused(empty, "backup", S3_LOCATION, "--keep", 1, "--s3-config", config)
    assert empty.run_json("restore", S3_LOCATION)["restored_title_count"] == 1


@pytest.mark.isolated
def test_run_withdraws_a_snapshot_that_a_concurrent_pruning_has_not_seen(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, minio: MinioServer, tmp_path: Path
) -> None:
    original.run("backup", S3_LOCATION)
    original.run("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")

    def run_other_backup(request: ProxyRequest) -> None:
        if request.method == "PUT" and "/snapshots/" in request.path:
            original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
            original.run("backup", S3_LOCATION, "--keep", 1)

    with run_proxy(f"127.0.0.1:{minio.port}", run_other_backup) as port:
        config = write_s3_config(tmp_path / "s3.toml", minio, port)
        assert "by another run" in run_refused(original, "backup", S3_LOCATION, "--s3-config", config)
    assert minio.send_request("GET", "?list-type=2").count(b"/snapshots/") == 1
    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", S3_LOCATION)
    assert restored.export_title("film") == make_film(seed=1).read_bytes()


def test_positions_and_revocations_that_the_cluster_lacks_are_kept(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    location = tmp_path / "backup"
    original.run("ingest", make_film(seed=1), "--title", "deleted")
    for title in ("film", "deleted"):
        Backend(original).admit(title=title, account="17", start_s=6)
    revoked_url = sign_url(original, account="19")
    original.run("accounts", "revoke", "19")
    original.run("backup", location)

    rebuilt = rebuild_cluster(start_cluster, original)
    for title in ("film", "deleted"):  # As a restore that is interrupted before the positions.
        rebuilt.run("ingest", find_title_file(location, title))
    rebuilt.run("delete", "deleted")
    Backend(rebuilt).admit(title="film", account="18")
    report = rebuilt.run_json("backup", location, "--keep", 1)
    assert (report["position_count"], report["revocation_count"]) == (2, 1)
    assert rebuilt.run_json("backup", location, "--keep", 1)["deleted_bytes"] < 10_000
    rebuilt.run("restore", location)
    assert [(stream["title"], stream["position_s"] > 3) for stream in list_account(rebuilt, "17", "positions")] == [
        ("film", True)
    ]
    assert open_url(rebuilt, revoked_url) == 403


def test_stream_that_moves_into_a_scanned_group_is_saved_once(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(groups=2, group_size=3, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    link = sign_link(cluster, title="film")

    def watch_film(**request: str) -> tuple[str, int]:
        playback = open_link(cluster, link, **request)
        playback.report_position(6, "stopped")
        return playback.stream_id, cluster.request("GET", f"/v1/streams/{playback.stream_id}").json["group"]

    streams: dict[str, int] = {}
    wait_until(lambda: streams.update([watch_film()]) or 1 in streams.values(), "a stream is in group 1")
    moved_id, has_moved = next(stream_id for stream_id, group in streams.items() if group == 1), threading.Event()

    def move_stream(request: ProxyRequest) -> None:
        if request.path == f"/v1/positions?cursor={SECOND_GROUP_CURSOR}" and not has_moved.is_set():
            wait_until(lambda: watch_film(stream_id=moved_id)[1] == 0, "the stream is in group 0", 10, 0)
            has_moved.set()

    with run_proxy(cluster.headend_addresses[0], move_stream) as port:
        report = cluster.run_json("--headend", f"http://127.0.0.1:{port}", "backup", tmp_path / "backup")
    assert has_moved.is_set() and report["position_count"] == len(streams)


def test_tombstone_of_an_earlier_version_does_not_drop_a_lost_title(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster, location = start_cluster(groups=3, group_size=3, spares=0, gateways=0), tmp_path / "backup"
    cluster.run("ingest", make_film(), "--title", "film")
    [first_group] = list_replica_groups(cluster, "film")
    cluster.run("delete", "film")
    wait_until(lambda: not any(cluster.directory.glob("data/node-*/replicas/*")), "the files are erased")
    cluster.run("ingest", make_film(bitrate_mbit=10), "--title", "other")
    cluster.run("ingest", make_film(seed=1), "--title", "film")
    [group] = list_replica_groups(cluster, "film")
    assert group not in (first_group, *list_replica_groups(cluster, "other"))
    cluster.run("backup", location)

    cluster.kill_processes(*list_group_nodes(cluster, group))
    wipe_etcd(cluster)
    abandon_group(cluster, group)
    wait_for_catalog(cluster)
    wait_until(lambda: cluster.call_api("GET", "/v1/revocations")[0] == 200, "the account shards answer", 60)
    assert 'cannot back up "film": it was lost' in run_refused(cluster, "backup", location, "--keep", 1)
    wait_until(lambda: cluster.attempt("restore", location).returncode == 0, "the restore succeeds", 60)
    assert cluster.export_title("film") == make_film(seed=1).read_bytes()
