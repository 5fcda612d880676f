"""A stream whose ticket covers a removed track still leaves its group."""

import subprocess
import time
from pathlib import Path

import pytest

from tests.support.api_calls import get_stream, list_group_nodes
from tests.support.fixture_types import StartCluster
from tests.support.gateway_playback import start_playback
from tests.support.isolation import KnownIssue
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, SUBTITLES, TWO_LANGUAGES, encode_media
from tests.support.polling import wait_until
from tests.support.title_tracks import list_tracks

DURATION_S = 60


@pytest.fixture
def cluster(start_cluster: StartCluster, tmp_path: Path) -> LocalCluster:
    """Has two copies of a film with two renditions, English and French audio, subtitles and metadata."""
    cluster = start_cluster(groups=3, group_size=4, spares=0)
    paths = [
        encode_media(tmp_path / f"{size}.mp4", f"{H264} {AAC} {TWO_LANGUAGES} -s {size}", DURATION_S)
        for size in ("160x90", "96x54")
    ]
    (tmp_path / "metadata.json").write_text('{"rating": 1}')
    (tmp_path / "cues.de.srt").write_text(SUBTITLES)
    cluster.run("ingest", *paths, "--title", "film", "--metadata", tmp_path / "metadata.json")
    cluster.run("tracks", "add", "film", tmp_path / "cues.de.srt")
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    return cluster


def remove_tracks(cluster: LocalCluster, **index_by_kind: int) -> None:
    track_ids = [list_tracks(cluster, "film", kind)[index]["track_id"] for kind, index in index_by_kind.items()]
    cluster.run("tracks", "remove", "film", *track_ids)


def test_drain_moves_a_playback_without_removed_subtitles_and_metadata(cluster: LocalCluster, tmp_path: Path) -> None:
    playback = start_playback(cluster, "film")
    playback.report_position(2, "paused")
    group = get_stream(cluster, playback.stream_id)["group"]
    (tmp_path / "metadata.json").write_text('{"rating": 2}')
    cluster.run("tracks", "add", "film", "--metadata", tmp_path / "metadata.json")
    remove_tracks(cluster, subtitles=0)
    cluster.run("groups", "drain", group, "--wait", timeout_s=60)
    assert get_stream(cluster, playback.stream_id)["group"] != group
    assert playback.can_fetch_segment(9)


def test_drain_keeps_a_removed_dub_for_a_playback_that_plays_it(cluster: LocalCluster) -> None:
    playback = start_playback(cluster, "film")
    playback.report_position(2, "paused")
    playback.fetch_required_file("0/2/1.m4s")
    group = get_stream(cluster, playback.stream_id)["group"]
    remove_tracks(cluster, audio=1)
    cluster.run("groups", "drain", group)

    def has_copy_moved() -> bool:
        replicas = cluster.request("GET", "/v1/titles/film").json["replicas"]
        return all(entry["is_retiring"] for entry in replicas if entry["replica"]["group"] == group)

    wait_until(has_copy_moved, "another group has the drained copy", 60)
    time.sleep(1)  # The owner looks for streams to move every 100 ms.
    playback.fetch_required_file("0/2/20.m4s")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="known issue: head-ends do not know a player's audio track")
def test_drain_moves_a_playback_that_does_not_play_a_removed_dub(cluster: LocalCluster) -> None:
    playback = start_playback(cluster, "film")
    playback.report_position(2, "paused")
    playback.fetch_required_file("0/1/1.m4s")
    remove_tracks(cluster, audio=1)
    try:
        cluster.run("groups", "drain", get_stream(cluster, playback.stream_id)["group"], "--wait", timeout_s=15)
    except subprocess.TimeoutExpired as error:
        raise KnownIssue() from error


@pytest.mark.parametrize("failed_node_count", [2, 4])
def test_playback_leaves_a_lost_group_without_removed_video_and_audio(
    cluster: LocalCluster, failed_node_count: int
) -> None:
    playback = start_playback(cluster, "film")
    paths = ["1/0/20.m4s", "0/1/20.m4s"]
    playback.report_position(2, "playing")
    group = get_stream(cluster, playback.stream_id)["group"]
    remove_tracks(cluster, video=0, audio=1)
    cluster.kill_processes(*list_group_nodes(cluster, group)[:failed_node_count])

    def has_moved() -> bool:
        """The surviving nodes may have the segments' units, so a response alone shows no move.

        Until the move, the stream's position is in a group without a read quorum, so its lookup gets HTTP 503.
        """
        can_play = all(playback.fetch_file(path, 30)[0] == 200 for path in paths)
        status, stream = cluster.call_api("GET", f"/v1/streams/{playback.stream_id}")
        assert status in (200, 503), stream
        return can_play and status == 200 and stream.get("group", group) != group

    wait_until(has_moved, "the playback continues in another group", 40)
    assert all(playback.fetch_file(f"{track}/25.m4s")[0] == 200 for track in ("1/0", "0/1"))


@pytest.mark.parametrize(("group_size", "failed_node_count"), [(4, 4), (6, 2)])
def test_viewer_of_a_removed_track_is_told_to_resume(
    start_cluster: StartCluster, tmp_path: Path, group_size: int, failed_node_count: int
) -> None:
    """A group of six keeps its quorum without two nodes, so its owner still renews the viewer's ticket."""
    cluster = start_cluster(groups=3, group_size=group_size, spares=0, gateways=0)
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{H264} {AAC} {TWO_LANGUAGES} -s 96x54", DURATION_S))
    cluster.run("titles", "prepare", "film", "--replicas", 2)
    viewer = cluster.play("film", "--audio", "fr")
    viewer.wait_for_unit(0)
    group = get_stream(cluster, viewer.stream_id)["group"]
    remove_tracks(cluster, audio=1)
    cluster.kill_processes(*list_group_nodes(cluster, group)[:failed_node_count])
    assert viewer.wait_for_exit(60) == 1
    assert "was removed" in str(viewer.get_events("error"))
