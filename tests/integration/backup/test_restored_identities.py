"""A restore keeps the identities of titles, versions, tracks and streams, and their settings."""

import shutil
import unicodedata
from pathlib import Path

import pytest

from tests.support.api_calls import get_stream, list_account, list_group_nodes, list_replica_groups, wait_for_catalog
from tests.support.backend import Backend
from tests.support.etcd_faults import wipe_etcd
from tests.support.fixture_types import MakeFilm, StartCluster
from tests.support.gateway_playback import LinkPlayback, open_link, sign_link
from tests.support.library_backups import find_title_file, flip_last_bit, run_refused
from tests.support.local_cluster import LocalCluster
from tests.support.media_files import encode_test_pattern, run_ffmpeg
from tests.support.polling import wait_until
from tests.support.rebuilt_cluster import open_url, rebuild_cluster, sign_url
from tests.support.title_tracks import get_title, list_tracks
from tests.support.wall_clock import start_with_clock_offset

SEGMENT = "0/0/6.m4s"


@pytest.fixture
def original(start_cluster: StartCluster, make_film: MakeFilm) -> LocalCluster:
    cluster = start_cluster(group_size=3, spares=0)
    cluster.run("ingest", make_film(), "--title", "film")
    return cluster


def watch_film(cluster: LocalCluster, account: str, position_s: float, state: str, title: str = "film") -> LinkPlayback:
    playback = open_link(cluster, sign_link(cluster, title=title, account=account))
    playback.report_position(position_s, state)
    return playback


def test_paused_players_continue_their_version_or_get_an_error(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    replaced = watch_film(original, "17", 10, "paused")
    original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    current = watch_film(original, "18", 10, "paused")
    segment, title = current.fetch_required_file(SEGMENT), get_title(original, "film")
    original.run("backup", tmp_path / "backup")

    rebuilt = rebuild_cluster(start_cluster, original)
    rebuilt.run("restore", tmp_path / "backup")
    assert get_title(rebuilt, "film") == title
    watch_film(rebuilt, "19", 0, "playing").fetch_required_file(SEGMENT)  # The gateway now knows the new nodes.
    replaced.address = current.address = rebuilt.gateway_address
    assert current.fetch_required_file(SEGMENT) == segment
    assert replaced.fetch_file(SEGMENT)[0] == 404
    resumed = open_link(rebuilt, sign_link(rebuilt, title="film", account="17"), stream_id=replaced.stream_id)
    assert resumed.position_s >= 8 and resumed.fetch_required_file(SEGMENT) == segment

    # The lost cluster may have issued the next numbers after the backup.
    rebuilt.run("ingest", make_film(seed=2), "--title", "film", "--replace")
    assert get_title(rebuilt, "film")["version"] > title["version"] + 1000


def test_paused_player_outside_its_home_group_continues_after_a_restore_and_a_loss_of_etcd(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    original = start_cluster(groups=2, group_size=3, spares=0)
    original.run("ingest", make_film(), "--title", "film")
    original.run("titles", "prepare", "film", "--replicas", 2)
    window = original.run_json("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")
    link = sign_link(original, title="film", account="17")
    stream_id = watch_film(original, "17", 10, "stopped").stream_id

    def resume_in_other_group() -> LinkPlayback | None:
        playback = open_link(original, link, stream_id=stream_id)
        has_moved = get_stream(original, stream_id)["group"] != int(stream_id, 16) % 16384
        playback.report_position(10, "paused" if has_moved else "stopped")
        return playback if has_moved else None

    playback = wait_until(resume_in_other_group, "the stream has left its home group")
    segment, title = playback.fetch_required_file(SEGMENT), get_title(original, "film")
    original.run("backup", tmp_path / "backup")
    rebuilt = rebuild_cluster(start_cluster, original, groups=2)
    rebuilt.run("restore", tmp_path / "backup")
    wipe_etcd(rebuilt)
    wait_for_catalog(rebuilt)
    assert (get_title(rebuilt, "film"), rebuilt.run_json("titles", "window", "film")) == (title, window)
    groups: set[int] = set()

    def connect_gateway() -> bool:
        groups.add(get_stream(rebuilt, watch_film(rebuilt, "19", 0, "stopped").stream_id)["group"])
        return len(groups) == 2

    wait_until(connect_gateway, "the gateway knows the nodes of both groups", 60)
    playback.address = rebuilt.gateway_address
    assert playback.fetch_required_file(SEGMENT) == segment


def test_title_that_was_ingested_again_takes_the_positions_but_no_old_playback(
    start_cluster: StartCluster, original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    playback = watch_film(original, "17", 10, "paused")
    original.run("backup", tmp_path / "backup")
    rebuilt = rebuild_cluster(start_cluster, original)
    rebuilt.run("ingest", make_film(), "--title", "film")
    assert rebuilt.run_json("restore", tmp_path / "backup")["position_count"] == 1
    watch_film(rebuilt, "19", 0, "playing").fetch_required_file(SEGMENT)
    playback.address = rebuilt.gateway_address
    assert playback.fetch_file(SEGMENT)[0] == 404
    link = sign_link(rebuilt, title="film", account="17")
    assert open_link(rebuilt, link, stream_id=playback.stream_id).position_s >= 8


def test_idempotency_keys_keep_their_streams(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    watched, revoked = ({"title": "film", "account": "17", "idempotency_key": key} for key in ("first", "second"))
    stream_id = Backend(original).admit(**watched, start_s=10).json["stream_id"]
    original.run("streams", "revoke", Backend(original).admit(**revoked).json["stream_id"])
    original.run("backup", tmp_path / "backup")
    rebuilt = rebuild_cluster(start_cluster, original)
    rebuilt.run("restore", tmp_path / "backup")
    grant = Backend(rebuilt).admit(**watched).json
    assert grant["stream_id"] == stream_id and grant["start_s"] >= 8
    assert Backend(rebuilt).admit(**revoked).status == 403


def test_later_streams_and_revocations_outrank_those_of_a_fast_clock(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    original.kill_processes("headend-0")
    start_with_clock_offset(original, 3600, "headend-0")
    stream_id = Backend(original).admit(title="film", account="17", start_s=4).json["stream_id"]
    original.run("backup", tmp_path / "backup")
    rebuilt = rebuild_cluster(start_cluster, original)
    rebuilt.run("restore", tmp_path / "backup")
    later = watch_film(rebuilt, "17", 10, "stopped")
    assert [stream["stream_id"] for stream in list_account(rebuilt, "17", "positions")] == [later.stream_id]
    rebuilt.run("titles", "revoke-streams", "film")
    assert Backend(rebuilt).call("POST", stream_id, "resume").status == 403


def test_streams_of_missing_home_groups_resume_without_etcd(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    original = start_cluster(groups=2, group_size=3, spares=0, gateways=0)
    stream_ids = []
    for seed in range(2):
        original.run("ingest", make_film(seed=seed), "--title", seed)
        stream_ids.append(Backend(original).admit(title=str(seed), account="17").json["stream_id"])
    assert {int(stream_id, 16) % 16384 for stream_id in stream_ids} == {0, 1}
    original.run("backup", tmp_path / "backup")
    rebuilt = rebuild_cluster(start_cluster, original, gateways=0)
    rebuilt.run("restore", tmp_path / "backup")
    backend = Backend(rebuilt)
    rebuilt.kill_processes("etcd-0")
    assert [backend.call("POST", stream_id, "resume").status for stream_id in stream_ids] == [200, 200]


def test_positions_return_after_a_loss_of_their_group_and_etcd(
    start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    cluster = start_cluster(groups=3, group_size=3, spares=0)
    for seed, name in enumerate(["other", "film"]):
        cluster.run("ingest", make_film(seed=seed), "--title", name)
    playback, title = watch_film(cluster, "17", 10, "stopped"), get_title(cluster, "film")
    cluster.run("backup", tmp_path / "backup")
    [group] = list_replica_groups(cluster, "film")
    cluster.kill_processes(*list_group_nodes(cluster, group))
    wipe_etcd(cluster)
    wait_until(lambda: cluster.attempt("groups", "abandon", group, "--accept-data-loss").returncode == 0, "removal", 90)
    wait_for_catalog(cluster)
    wait_until(lambda: cluster.attempt("restore", tmp_path / "backup").returncode == 0, "the restore succeeds", 60)
    assert get_title(cluster, "film") == title
    assert [stream["stream_id"] for stream in list_account(cluster, "17", "positions")] == [playback.stream_id]


def test_tracks_keep_their_order_indexes_and_original_source(start_cluster: StartCluster, tmp_path: Path) -> None:
    original, location = start_cluster(group_size=3, spares=0, gateways=0), tmp_path / "backup"
    source = encode_test_pattern(original, "film.mkv", 6)
    original.run("ingest", source)
    for frequency, language in ((500, "de"), (600, "fr")):
        run_ffmpeg(original, f"-f lavfi -i sine={frequency}:duration=6:sample_rate=48000 -c:a aac dub.{language}.m4a")
        original.run("tracks", "add", "film", original.directory / f"dub.{language}.m4a", "--default")
    original.run("tracks", "add", "film", encode_test_pattern(original, "low.mp4", 6, "-s 160x90 -ac 2"))
    original.run("backup", location)
    # The second snapshot shares the title's object, whose header has fewer revisions.
    (tmp_path / "cues.en.srt").write_text("1\n00:00:01,000 --> 00:00:02,000\nHello\n")
    original.run("tracks", "add", "film", tmp_path / "cues.en.srt")
    original.run("tracks", "remove", "film", list_tracks(original, "film", "subtitles")[0]["track_id"])
    assert original.run_json("backup", location)["copied_title_count"] == 0
    original.run("export", "film", "--backup", "-o", tmp_path / "film.stripecast")

    restored = start_cluster(group_size=3, spares=0, gateways=0)
    restored.run("restore", location)
    assert restored.request("GET", "/v1/titles").json == original.request("GET", "/v1/titles").json
    assert restored.run_json("restore", location)["unchanged_title_count"] == 1
    restored.run("ingest", source)

    restored.run("ingest", tmp_path / "film.stripecast", "--title", "copy")
    title, copy = get_title(restored, "film"), get_title(restored, "copy")
    assert copy["title_id"] != title["title_id"] and copy["tracks"] == title["tracks"]


def test_only_replace_changes_the_settings_of_an_intact_title(original: LocalCluster, tmp_path: Path) -> None:
    location = tmp_path / "backup"
    original.run("backup", location)
    original.run("titles", "prepare", "film", "--viewers", 3)
    original.run("backup", location)
    original.run("titles", "release", "film")
    assert "keeps having no preparation" in original.run("restore", location).stderr
    assert original.list_title_names("--prepared") == []
    original.run("restore", location, "--replace")
    assert original.list_title_names("--prepared") == ["film"]

    original.run("titles", "window", "film", "--until", "2020-01-01T00:00:00Z")
    original.run("restore", location, "--snapshot", 1, "--replace")
    assert original.list_title_names("--prepared") == []
    assert Backend(original).admit(title="film").status == 200


def test_failed_replacement_opens_no_embargoed_version(
    original: LocalCluster, make_film: MakeFilm, tmp_path: Path
) -> None:
    location = tmp_path / "backup"
    window = original.run_json("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")
    original.run("backup", location)
    original.run("titles", "window", "film", "--from", "2990-01-01T00:00:00Z")
    original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    flip_last_bit(find_title_file(location, "film"))
    run_refused(original, "restore", location, "--replace")
    assert Backend(original).admit(title="film").status == 403
    flip_last_bit(find_title_file(location, "film"))
    original.run("restore", location, "--replace")
    assert original.run_json("titles", "window", "film") == window


def test_new_urls_work_after_a_restored_revocation_of_all_urls(
    start_cluster: StartCluster, original: LocalCluster, tmp_path: Path
) -> None:
    location, nodes = tmp_path / "backup", list_group_nodes(original, 0)
    original.run("backup", location)
    original.kill_processes(*nodes)
    wait_until(lambda: original.attempt("groups", "abandon", 0, "--accept-data-loss").returncode == 0, "removal", 90)
    for node in nodes:
        shutil.rmtree(original.directory / "data" / node)
    original.start_processes(*nodes)
    wait_until(lambda: original.attempt("groups", "add").returncode == 0, "a new group exists", 60)
    wait_until(lambda: original.attempt("restore", location).returncode == 0, "the restore succeeds", 60)
    assert original.run_json("backup", location)["revocation_count"] == 1
    rebuilt = rebuild_cluster(start_cluster, original)
    rebuilt.run("restore", location)
    assert open_url(rebuilt, sign_url(rebuilt)) == 200


def test_names_match_in_either_normalization(start_cluster: StartCluster, make_film: MakeFilm, tmp_path: Path) -> None:
    composed, location = "Am\u00e9lie", tmp_path / "backup"
    original, other = (start_cluster(group_size=3, spares=0, gateways=0) for _ in range(2))
    original.run("ingest", make_film(), "--title", unicodedata.normalize("NFD", composed))
    original.run("backup", location)
    other.run("ingest", make_film(seed=1), "--title", composed)
    other.run("restore", location, "--title", composed, "--replace")
    assert other.export_title(composed) == make_film().read_bytes()
    assert other.run_json("restore", location)["unchanged_title_count"] == 1
    assert other.run_json("backup", location)["title_count"] == 1


def test_exported_title_keeps_its_embargo(start_cluster: StartCluster, original: LocalCluster, tmp_path: Path) -> None:
    window = original.run_json("titles", "window", "film", "--from", "2999-01-01T00:00:00Z")
    original.run("export", "film", "--backup", "-o", tmp_path / "film.stripecast")
    other = start_cluster(group_size=3, spares=0, gateways=0)
    other.run("ingest", tmp_path / "film.stripecast")
    assert other.run_json("titles", "window", "film") == window
    assert Backend(other).admit(title="film").status == 403


@pytest.mark.parametrize("command", ["ingest", "restore"])
def test_failed_replacement_keeps_the_live_window(
    original: LocalCluster, make_film: MakeFilm, tmp_path: Path, command: str
) -> None:
    location = tmp_path / "backup"
    original.run("titles", "window", "film", "--until", "2020-01-01T00:00:00Z")
    original.run(*(("backup",) if command == "restore" else ("export", "film", "--backup", "-o")), location)
    original.run("ingest", make_film(seed=1), "--title", "film", "--replace")
    window = original.run_json("titles", "window", "film", "--until", "2999-01-01T00:00:00Z")
    flip_last_bit(find_title_file(location, "film") if command == "restore" else location)
    run_refused(original, command, location, "--title", "film", "--replace")
    assert original.run_json("titles", "window", "film") == window
    assert Backend(original).admit(title="film").status == 200
