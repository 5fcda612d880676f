"""`backup` and `restore` with a directory and with a bucket."""

import contextlib
import os
import random
import re
import shutil
from pathlib import Path
from typing import Any

import pytest

from tests.support.api_calls import get_stream, list_account, list_group_nodes, list_replica_groups
from tests.support.backend import Backend
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.library_backups import (
    find_title_file,
    flip_last_bit,
    list_files,
    run_refused,
    store_old_streams,
    write_s3_config,
)
from tests.support.local_cluster import LocalCluster
from tests.support.minio_server import BUCKET, MinioServer, PausingRelay
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY
from tests.support.rebuilt_cluster import open_url, rebuild_cluster, sign_url

S3_LOCATION = f"s3://{BUCKET}/back up/é+1"
ODD_NAME = "../series/Amélie & <100%>"


@pytest.fixture
def original(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    return cluster


def read_library(cluster: LocalCluster) -> dict[str, Any]:
    return {
        title["name"]: (title["renditions"], cluster.export_title(title["name"]))
        for title in cluster.run_json("titles")
    }


@pytest.mark.sanitized
@pytest.mark.parametrize("kind", ["directory", "bucket"])
def test_restore_gives_the_same_titles_and_a_second_run_copies_nothing(
    start_cluster: StartCluster,
    original: LocalCluster,
    make_film: MakeFilm,
    tmp_path: Path,
    request: pytest.FixtureRequest,
    kind: str,
) -> None:
    location = S3_LOCATION if kind == "bucket" and request.getfixturevalue("minio") else tmp_path / "new" / "backup"
    subtitles = tmp_path / "film.de.srt"
    subtitles.write_text("1\n00:00:01,000 --> 00:00:02,000\nHallo\n")
    original.run("ingest", make_film(bitrate_mbit=10), make_film(), "--title", ODD_NAME)  # Over two upload parts.
    (tmp_path / "metadata.json").write_text('{"year": 2001}')
    original.run("tracks", "add", ODD_NAME, "--thumbnails", "--metadata", tmp_path / "metadata.json")
    original.run("ingest", REPOSITORY / "tests/integration/ingest/title-0.1.0.stripecast")
    original.run("titles", "prepare", "film", "--viewers", 3)
    window = original.run_json("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")
    assert original.run_json("backup", location)["copied_title_count"] == 3
    again = original.run_json("backup", location, "--verify")
    assert (again["snapshot"], again["is_unchanged"], again["copied_bytes"]) == (1, True, 0)
    original.run("tracks", "add", "--", ODD_NAME, subtitles)
    changed = original.run_json("backup", location, "--keep", 1)
    assert changed["copied_title_count"] == 1 and changed["deleted_bytes"] > 20e6
    assert [entry["snapshot"] for entry in original.run_json("backup", location, "--list")] == [2]

    restored = start_cluster(group_size=4, spares=0, gateways=0)
    assert restored.run_json("restore", location)["restored_title_count"] == 3
    assert read_library(restored) == read_library(original)
    assert restored.run_json("tracks", "list", "--", ODD_NAME) == original.run_json("tracks", "list", "--", ODD_NAME)
    assert restored.list_title_names("--prepared") == ["film"]
    assert restored.run_json("titles", "window", "film") == window
    assert restored.run_json("restore", location)["unchanged_title_count"] == 3
    assert restored.run_json("backup", location)["copied_title_count"] == 0


@pytest.mark.sanitized
def test_rebuilt_cluster_with_fewer_groups_has_the_positions_and_revocations(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    original = start_cluster(groups=3, group_size=3, spares=0)
    names = ["film", "second", "third"]
    for seed, name in enumerate([*names, "deleted"]):
        original.run("ingest", make_film(seed=seed), "--title", name)
    backend = Backend(original)
    expected_positions = {}
    for index, name in enumerate(names):
        requests: list[dict[str, str]] = [{"account": "17"}, {"account": "18", "idempotency_key": name}, {}]
        for fields in requests:
            grant = backend.admit(title=name, start_s=5 + 2 * index, **fields).json
            expected_positions[grant["stream_id"]] = get_stream(original, grant["stream_id"])["position_s"]
    backend.admit(title="deleted", account="17")
    original.run("delete", "deleted")
    revoked_id = backend.admit(title="film", account="19").json["stream_id"]
    valid_url, revoked_url = sign_url(original, account="17"), sign_url(original, account="19")
    original.run("accounts", "revoke", "19")
    report = original.run_json("backup", tmp_path / "backup")
    assert (report["position_count"], report["revocation_count"]) == (10, 1)

    rebuilt = rebuild_cluster(start_cluster, original, groups=2)
    assert rebuilt.run_json("restore", tmp_path / "backup")["position_count"] == 10
    assert rebuilt.run_json("backup", tmp_path / "second-backup")["position_count"] == 10
    for account in ("17", "18"):
        streams = list_account(rebuilt, account, "positions")
        assert [(stream["title"], stream["state"]) for stream in streams] == [(name, "stopped") for name in names[::-1]]
    backend = Backend(rebuilt)
    for stream_id, position_s in expected_positions.items():
        assert position_s >= 2 and get_stream(rebuilt, stream_id)["position_s"] == position_s
        assert backend.call("POST", stream_id, "resume").status == 200
    assert backend.call("POST", revoked_id, "resume").status == 403
    playback = rebuilt.play("--resume", stream_id)
    playback.wait_for_unit(0)
    assert playback.unit_indexes[0] == 4  # It was started at 9 s.
    assert (open_url(rebuilt, valid_url), open_url(rebuilt, revoked_url)) == (200, 403)


def test_restore_into_a_live_cluster_changes_no_stream_and_no_later_version(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    location = tmp_path / "backup"
    for name in ("deleted", "replaced", "relicensed"):
        original.run("ingest", make_film(seed=1), "--title", name)
    original.run("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")
    original.run("titles", "window", "relicensed", "--until", "2020-01-01T00:00:00Z")
    playback = original.play("film", "--account", "17")
    playback.wait_for_unit(0)
    original.run("backup", location)
    original.run("delete", "deleted")
    original.run("ingest", make_film(seed=2), "--title", "replaced", "--replace")
    removed_window = original.run_json("titles", "window", "relicensed", "--until", "none")
    later_window = original.run_json("titles", "window", "film", "--until", "2998-01-01T00:00:00Z")
    assert 'cannot restore "replaced": the title exists with other content' in run_refused(
        original, "restore", location
    )
    assert original.export_title("deleted") == make_film(seed=1).read_bytes()
    assert original.export_title("replaced") == make_film(seed=2).read_bytes()
    assert playback.wait_for_exit() == 0 and len(playback.get_events("admitted")) == 1
    wait_until(lambda: get_stream(original, playback.stream_id)["position_s"] >= 12, "the last position is stored")

    original.run("backup", location)
    original.run("restore", location, "--snapshot", 1, "--title", "replaced", "--replace")
    assert original.export_title("replaced") == make_film(seed=1).read_bytes()
    original.run("restore", location, "--snapshot", 1)
    assert get_stream(original, playback.stream_id)["position_s"] >= 12
    assert original.run_json("titles", "window", "film") == later_window
    assert original.run_json("titles", "window", "relicensed") == removed_window

    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", location)
    for cluster in (original, restored):
        (total,) = cluster.run_json("viewings", "totals")
        assert (total["title"], total["stream_count"]) == ("film", 1) and 0 < total["watched_s"] <= 17


def test_every_archived_position_is_copied_across_pages(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    generator = random.Random(1)
    old_ids, recent_ids, expired_ids = ([generator.getrandbits(50) << 14 for _ in range(150)] for _ in range(3))
    assert store_old_streams(original, old_ids, age_s=10 * 86400) == 150
    assert store_old_streams(original, recent_ids, age_s=60) == 150
    assert store_old_streams(original, expired_ids, age_s=40 * 86400) == 0
    assert original.request("GET", "/v1/positions").json["next_cursor"] != 0
    assert original.run_json("backup", tmp_path / "backup")["position_count"] == 300
    assert original.run_json("backup", tmp_path / "backup")["is_unchanged"]
    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", tmp_path / "backup")
    for stream_id in old_ids + recent_ids:
        (stream,) = list_account(restored, stream_id, "positions")
        assert stream["stream_id"] == f"{stream_id:016x}" and 6 <= stream["position_s"] <= 6.1
    assert restored.request("POST", "/v1/positions", {"batch": "EgA=", "import_id": 1}).status == 400


def test_damaged_backup_is_refused_with_its_cause_and_repaired(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    location, copy = tmp_path / "backup", tmp_path / "copy"
    for name in ("flipped", "missing", "swapped", "truncated"):
        original.run("ingest", make_film(), "--title", name)
    Backend(original).admit(title="film")
    original.run("backup", location)
    restored = start_cluster(group_size=3, spares=0, gateways=0)
    assert "there is no snapshot" in run_refused(restored, "restore", copy)
    for directory in ("snapshots", "revocations"):
        shutil.copytree(location, copy, dirs_exist_ok=True)
        flip_last_bit(*copy.glob(f"{directory}/*"))
        assert re.search(f"{directory}/.* does not have the SHA-256", run_refused(restored, "restore", copy))
    assert restored.list_title_names() == []

    shutil.copy(find_title_file(location, "flipped"), find_title_file(location, "swapped"))
    flip_last_bit(find_title_file(location, "flipped"))
    find_title_file(location, "missing").unlink()
    find_title_file(location, "truncated").write_bytes(b"stripecast backup 1\n")
    flip_last_bit(*location.glob("positions/*"))
    errors = run_refused(restored, "restore", location)
    for cause in ('flipped".* corrupt', 'missing".* is missing', 'swapped".* another title', 'truncated".* has 20 b'):
        assert re.search(cause, errors), errors
    assert "cannot restore the positions" in errors and restored.list_title_names() == ["film"]

    assert original.run_json("backup", location)["copied_title_count"] == 2
    assert original.run_json("backup", location, "--verify")["copied_title_count"] == 2
    report = restored.run_json("restore", location)
    assert (report["restored_title_count"], report["position_count"]) == (4, 1)


def test_backup_of_a_failed_or_empty_cluster_loses_nothing(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    location = tmp_path / "backup"
    original.run("backup", location)
    files = list_files(location)
    empty = start_cluster(group_size=3, spares=0, gateways=0)
    assert "restore it first" in run_refused(empty, "backup", location, "--keep", 1)
    (location / "titles" / ".stripecast-0000abcd.tmp").write_text("The partial file of a killed run.")
    original.run("backup", location)
    assert list_files(location) == files

    original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    for name in ("node-0", "node-1"):
        for directory, _, file_names in os.walk(original.directory / "data" / name):
            for path in (Path(directory, file_name) for file_name in file_names):
                with contextlib.suppress(FileNotFoundError):  # The node is deleting the previous version.
                    if (size := path.stat().st_size) > 500_000 and "positions" not in path.parts:
                        path.write_bytes(bytes(size))
    window = original.run_json("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")
    assert 'cannot back up "film"' in run_refused(original, "backup", location, "--keep", 1)
    empty.run("restore", location)
    assert empty.export_title("film") == make_film().read_bytes()
    assert empty.run_json("titles", "window", "film") == window


def test_backup_keeps_the_titles_of_an_abandoned_group(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster, location = start_cluster(groups=2, group_size=3, spares=0, gateways=0), tmp_path / "backup"
    for seed, name in enumerate(["film", "other"]):
        cluster.run("ingest", make_film(seed=seed), "--title", name)
    cluster.run("backup", location)
    [group] = list_replica_groups(cluster, "film")
    cluster.kill_processes(*list_group_nodes(cluster, group)[:2])
    wait_until(lambda: cluster.attempt("groups", "abandon", group, "--accept-data-loss").returncode == 0, "removal", 90)
    wait_until(lambda: cluster.list_title_names() == ["other"], "the title has left the catalog", 60)
    assert 'cannot back up "film": it was lost' in run_refused(cluster, "backup", location, "--keep", 1)
    assert cluster.run_json("restore", location)["restored_title_count"] == 1
    assert cluster.export_title("film") == make_film(seed=0).read_bytes()
    assert cluster.run_json("backup", location, "--keep", 1)["title_count"] == 2


def test_backup_of_a_partly_restored_cluster_is_refused(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    location = tmp_path / "backup"
    original.run("ingest", make_film(seed=1), "--title", "second")
    original.run("backup", location)
    files = list_files(location)
    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", location, "--title", "film")
    assert '"second", which this cluster has never had' in run_refused(restored, "backup", location, "--keep", 1)
    restored.run("titles", "window", "second", "--until", "2999-01-01T00:00:00Z")  # As a restore does before the copy.
    assert '"second", which this cluster has never had' in run_refused(restored, "backup", location, "--keep", 1)
    assert list_files(location) == files
    assert restored.run_json("backup", location, "--drop-missing")["title_count"] == 1


def test_pruning_frees_space_without_a_backup(original: LocalCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    location = tmp_path / "backup"
    original.run("backup", location)
    original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    original.run("backup", location)
    original.down()
    title_file = find_title_file(location, "film")
    title_file.rename(tmp_path / "moved")
    assert "is missing" in run_refused(original, "backup", location, "--keep", 1, "--prune-only")
    (tmp_path / "moved").rename(title_file)
    assert original.run_json("backup", location, "--keep", 1, "--prune-only")["deleted_bytes"] > 1e6
    assert list(location.glob("titles/*")) == [title_file] and len(list(location.glob("snapshots/*"))) == 1


@pytest.mark.isolated
def test_concurrent_backups_to_a_bucket_leave_a_complete_snapshot(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, minio: MinioServer, tmp_path: Path
) -> None:
    original.run("backup", S3_LOCATION)
    original.run("ingest", make_film(seed=1), "--title", "second")
    relay = PausingRelay(minio.port, byte_count=1_000_000)  # Inside the upload of "second".
    config = write_s3_config(tmp_path / "s3.toml", minio, relay.port)
    slow_run = original.spawn_cli("backup", S3_LOCATION, "--keep", 1, "--jobs", 1, "--s3-config", config)
    assert relay.has_paused.wait(120)
    original.run("ingest", make_film(seed=2), "--title", "film", "--replace")
    original.run("backup", S3_LOCATION, "--keep", 1)  # It deletes the version of "film" that the slow run has listed.
    relay.may_continue.set()
    assert slow_run.wait(120) == 1
    relay.close_connections()

    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", S3_LOCATION)
    assert read_library(restored) == read_library(original)


@pytest.mark.isolated
def test_killed_backup_leaves_the_previous_snapshot_and_continues(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, minio: MinioServer, tmp_path: Path
) -> None:
    original.run("backup", S3_LOCATION)
    original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    original.run("ingest", make_film(bitrate_mbit=10), "--title", "large")
    relay = PausingRelay(minio.port, byte_count=15_000_000)  # Inside the second part of "large".
    config = write_s3_config(tmp_path / "s3.toml", minio, relay.port)
    process = original.spawn_cli("backup", S3_LOCATION, "--jobs", 1, "--s3-config", config)
    assert relay.has_paused.wait(120)
    process.kill()
    process.wait()
    relay.close_connections()

    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", S3_LOCATION)
    assert restored.list_title_names() == ["film"] and restored.export_title("film") == make_film().read_bytes()
    assert original.run_json("backup", S3_LOCATION)["copied_title_count"] == 1
    restored.run("restore", S3_LOCATION, "--replace")
    assert read_library(restored) == read_library(original)


def test_bucket_errors_name_their_cause(
    original: LocalCluster, minio: MinioServer, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert "NoSuchBucket" in run_refused(original, "backup", "s3://absent/backup")
    assert "names no bucket" in run_refused(original, "backup", "s3://")
    assert "neither a directory" in run_refused(original, "backup", f"{minio.endpoint}/{BUCKET}")
    assert "neither a directory" in run_refused(original, "backup", f"s3:/{BUCKET}", "--list")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    error = run_refused(original, "restore", S3_LOCATION)
    assert "SignatureDoesNotMatch" in error and "wrong-secret" not in error
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    assert "set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and" in run_refused(original, "backup", S3_LOCATION)
