"""Streaming libraries with CMCD, and without position reports."""

import contextlib
import json
from pathlib import Path
from urllib.parse import urljoin

import pytest

from tests.browser.loader_page import SEGMENT_S, encode_film
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film, look_up_stream
from tests.support.polling import wait_until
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


@pytest.mark.parametrize("uses_headers", [False, True], ids=["query", "headers"])
@pytest.mark.parametrize("library", LIBRARIES)
def test_position_follows_the_player_and_is_never_later(
    start_cluster: StartCluster, tmp_path: Path, library: str, uses_headers: bool
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    url = ingest_film(cluster, encode_film(tmp_path / "film.mp4", 200, 0.3))
    playback = cluster.request("POST", urljoin(url, "playbacks"), {}, role=None).json
    manifest_name, script = LIBRARIES[library]
    with contextlib.closing(BrowserPlayer(f"const headers = {json.dumps(uses_headers)}; {script}")) as player:

        def get_stored_position() -> float:
            return float(cluster.call_api("GET", f"/v1/streams/{playback['stream_id']}")[1]["position_s"])

        def play_until(position_s: float) -> None:
            def is_reached() -> bool:
                stored_position_s = get_stored_position()
                assert stored_position_s <= player.get_position()
                return stored_position_s >= position_s

            wait_until(is_reached, f"the stored position reaches {position_s} s", 60)

        player.open_url(urljoin(url, playback["url"] + manifest_name))
        play_until(2)
        player.seek_to(151)
        play_until(152)
        player.browser.execute_script("video.pause()")
        wait_until(lambda: 0 <= player.get_position() - get_stored_position() <= MAX_LAG_S, "the position is recent")
        player.seek_to(61)
        wait_until(lambda: get_stored_position() <= 61, "the seek back is stored")
        player.browser.execute_script("video.play()")
        play_until(62)

    def count_waits(cause: str) -> float:
        return sum_metric(cluster, "gateways", f'wait_seconds_count{{cause="{cause}"}}')

    wait_until(lambda: (count_waits("start"), count_waits("seek")) == (1, 2), "the start and both seeks are counted")
    assert look_up_stream(cluster, playback["stream_id"])["state"] == "playing"
