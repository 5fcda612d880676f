"""Streaming libraries with CMCD, and without position reports."""

import contextlib
import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urljoin

import pytest

from tests.browser.loader_page import SEGMENT_S, encode_film
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film, look_up_stream
from tests.support.isolation import KnownIssue
from tests.support.local_cluster import LocalCluster
from tests.support.polling import poll_until, wait_until
from tests.support.stream_records import sum_metric
from tools.players.players import BrowserPlayer

# Each has the manifest's name, and a script in which `headers` selects the form. The buffers are short, so that the
# players go on requesting.
LIBRARIES = {
    "hls": (
        "master.m3u8",
        """const hls = new Hls({cmcd: {useHeaders: headers}, maxBufferLength: 8, maxMaxBufferLength: 8});
        hls.loadSource(arguments[0]); hls.attachMedia(video);""",
    ),
    "dash": (
        "manifest.mpd",
        """const player = dashjs.MediaPlayer().create();
        player.updateSettings({streaming: {cmcd: {enabled: true, mode: headers ? "header" : "query"},
                                           buffer: {bufferTimeAtTopQuality: 8}}});
        player.initialize(video, arguments[0], true);""",
    ),
    "shaka": (
        "manifest.mpd",
        """const player = new shaka.Player();
        player.configure({cmcd: {enabled: true, useHeaders: headers}, streaming: {bufferingGoal: 8}});
        return player.attach(video).then(() => player.load(arguments[0]));""",
    ),
}
# Two segments of margin, the rounding to a unit, and the time until the next request.
MAX_LAG_S = 4 * SEGMENT_S + 1


@dataclass
class CmcdPlayback:
    cluster: LocalCluster
    stream_id: str
    player: BrowserPlayer

    def get_stored_position(self) -> float:
        return float(look_up_stream(self.cluster, self.stream_id)["position_s"])

    def play_until(self, position_s: float) -> None:
        def is_reached() -> bool:
            stored_position_s = self.get_stored_position()
            assert stored_position_s <= self.player.get_position()
            return stored_position_s >= position_s

        wait_until(is_reached, f"the stored position reaches {position_s} s", 60)


@contextlib.contextmanager
def open_playback(
    cluster: LocalCluster, directory: Path, manifest_name: str, script: str, uses_headers: bool = False
) -> Iterator[CmcdPlayback]:
    url = ingest_film(cluster, encode_film(directory / "film.mp4", 200, 0.3))
    playback = cluster.request("POST", urljoin(url, "playbacks"), {}, role=None).json
    with contextlib.closing(BrowserPlayer(f"const headers = {json.dumps(uses_headers)}; {script}")) as player:
        player.open_url(urljoin(url, playback["url"] + manifest_name))
        yield CmcdPlayback(cluster, playback["stream_id"], player)


@pytest.mark.parametrize("uses_headers", [False, True], ids=["query", "headers"])
@pytest.mark.parametrize("library", LIBRARIES)
def test_position_follows_the_player_and_is_never_later(
    start_cluster: StartCluster, tmp_path: Path, library: str, uses_headers: bool
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    with open_playback(cluster, tmp_path, *LIBRARIES[library], uses_headers) as playback:
        player = playback.player
        playback.play_until(2)
        player.seek_to(151)
        playback.play_until(152)
        player.browser.execute_script("video.pause()")
        wait_until(
            lambda: 0 <= player.get_position() - playback.get_stored_position() <= MAX_LAG_S, "the position is recent"
        )
        player.seek_to(61)
        wait_until(lambda: playback.get_stored_position() <= 61, "the seek back is stored")
        player.browser.execute_script("video.play()")
        playback.play_until(62)

    def count_waits(cause: str) -> float:
        return sum_metric(cluster, "gateways", f'wait_seconds_count{{cause="{cause}"}}')

    wait_until(lambda: (count_waits("start"), count_waits("seek")) == (1, 2), "the start and both seeks are counted")
    assert look_up_stream(cluster, playback.stream_id)["state"] == "playing"


def test_position_of_a_prefetching_player_is_never_later(start_cluster: StartCluster, tmp_path: Path) -> None:
    manifest_name, script = LIBRARIES["shaka"]
    script = script.replace("bufferingGoal: 8", "bufferingGoal: 8, segmentPrefetchLimit: 10")
    with open_playback(start_cluster(group_size=3, spares=0), tmp_path, manifest_name, script) as playback:
        playback.play_until(2)
        playback.player.seek_to(101)
        playback.play_until(102)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="known issue: the player sends no request")
def test_position_follows_a_seek_back_inside_the_buffer(start_cluster: StartCluster, tmp_path: Path) -> None:
    with open_playback(start_cluster(group_size=3, spares=0), tmp_path, *LIBRARIES["hls"]) as playback:
        playback.play_until(4)
        playback.player.browser.execute_script("video.pause()")
        playback.player.seek_to(1)
        if not poll_until(lambda: playback.get_stored_position() <= 1, timeout_s=5):
            raise KnownIssue(playback.get_stored_position())
