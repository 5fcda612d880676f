"""With the loader, each library starts and seeks inside a GOP that has several segments, judged by presented frames."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.browser.emulated_network import EmulatedNetwork
from tests.browser.loader_page import LIBRARIES, LoaderPage, open_loader_page
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import ingest_film, look_up_stream
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.polling import wait_until

ENCODING = f"{H264} {AAC} -r 15 -s 160x90"
MAX_START_ERROR_S = 1
# A dropped segment lasts at least 6 s. The margin is for frames that a busy host does not present.
MAX_FRAME_STEP_S = 4


@pytest.fixture
def page(loader_project: Path) -> Iterator[LoaderPage]:
    with open_loader_page(loader_project, EmulatedNetwork(20, round_trip_s=0.01)) as loader_page:
        yield loader_page


def assert_presents_frames(page: LoaderPage, start_s: float, end_s: float) -> None:
    """Plays until `end_s`, at four times the speed after the first frames."""

    def list_frame_times() -> list[float]:
        times, previous_s = page.evaluate_script("[log.frames.map((frame) => frame[1]), window.timeBeforeSeek ?? -9]")
        return list(itertools.dropwhile(lambda seconds: abs(seconds - previous_s) < 1, times))

    wait_until(lambda: len(list_frame_times()) > 2, f"frames are presented for start_s={start_s}", 60)
    assert list_frame_times()[0] == pytest.approx(start_s, abs=MAX_START_ERROR_S)
    page.evaluate_script("video.playbackRate = 4")
    page.wait_for_position(end_s)
    page.evaluate_script("video.playbackRate = 1")
    times = list_frame_times()
    assert max(abs(later - earlier) for earlier, later in itertools.pairwise(times)) < MAX_FRAME_STEP_S, times
    assert page.evaluate_script("log.errors") == []


def seek_page(page: LoaderPage, target_s: float) -> None:
    page.evaluate_script(f"window.timeBeforeSeek = video.currentTime, log.frames = [], video.currentTime = {target_s}")


@pytest.mark.parametrize("library", [*LIBRARIES, "shaka_hls"])
@pytest.mark.parametrize(("file_name", "b_frame_count"), [("film.mp4", 3), ("film.ts", 0)])
def test_resume_and_seeks_land_on_their_target(
    start_cluster: StartCluster, page: LoaderPage, tmp_path: Path, library: str, file_name: str, b_frame_count: int
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    url = ingest_film(cluster, encode_media(tmp_path / file_name, f"{ENCODING} -g 450 -bf {b_frame_count}", 150))
    script = """return (async (url) => {
      const {openPlayback} = await import("./node_modules/stripecast-loader/dist/index.js");
      const playback = await openPlayback(url, {video, startSeconds: 56.5});
      await playback.close();
      return playback.streamId;
    })(...arguments)"""
    stream_id = page.browser.execute_script(script, url)
    position_s = look_up_stream(cluster, stream_id)["position_s"]
    assert 54 < position_s <= 56.5
    page.start_playback(library, url, streamId=stream_id)
    assert_presents_frames(page, position_s, 62)
    # Segments start 0, 12 and 24 s after each keyframe. The targets are: in a second segment; on the start of one;
    # directly before the buffer; after the last segment's start; before a range that was buffered earlier.
    for target_s, end_s in (108, 116), (12, 14), (8, 26), (145, 146), (100, 116):
        seek_page(page, target_s)
        assert_presents_frames(page, target_s, end_s)


@pytest.mark.parametrize("library", [*LIBRARIES, "shaka_hls"])
def test_playback_continues_into_an_earlier_range_that_has_a_pre_roll_and_a_later_keyframe(
    start_cluster: StartCluster, page: LoaderPage, tmp_path: Path, library: str
) -> None:
    """The segment from 0 s overwrites the pre-roll at 12 s, and so removes all frames up to the keyframe at 30 s."""
    cluster = start_cluster(group_size=3, spares=0)
    url = ingest_film(cluster, encode_media(tmp_path / "film.mp4", f"{ENCODING} -g 450 -bf 3", 70))
    page.start_playback(library, url, startSeconds=22)
    assert_presents_frames(page, 22, 31)
    seek_page(page, 10)
    assert_presents_frames(page, 10, 32)


@pytest.mark.parametrize("library", LIBRARIES)
def test_film_that_is_cut_inside_a_gop_starts_at_the_cut(
    start_cluster: StartCluster, page: LoaderPage, tmp_path: Path, library: str
) -> None:
    """The edit list hides 17 s of the first GOP, so the first keyframe after time 0 is at 8 s."""
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_media(tmp_path / "film.mp4", f"{ENCODING} -r 10 -g 250 -bf 3 -output_ts_offset -17", 80)
    page.start_playback(library, ingest_film(cluster, film))
    assert_presents_frames(page, 0, 10)
    for target_s, end_s in (50, 51), (3, 4):
        seek_page(page, target_s)
        assert_presents_frames(page, target_s, end_s)


@pytest.mark.parametrize("library", LIBRARIES)
def test_gop_that_exceeds_the_default_back_buffer_plays_to_its_end(
    start_cluster: StartCluster, page: LoaderPage, tmp_path: Path, library: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    page.start_playback(library, ingest_film(cluster, encode_media(tmp_path / "film.mp4", f"{ENCODING} -g 9999", 70)))
    assert_presents_frames(page, 0, 68)
    assert page.evaluate_script("playback.preRollSegmentCount") == 0
