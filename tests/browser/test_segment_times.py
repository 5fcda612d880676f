"""Player libraries place an HLS segment by its decode time and its playlist, so both must agree with its frames."""

import itertools
from pathlib import Path

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.support.fixture_types import StartCluster
from tests.support.hls_client import issue_url
from tests.support.media_samples import AAC, H264, encode_media
from tests.support.polling import wait_until
from tests.support.programs import REPOSITORY

# Each player buffers the rest of the film from the time `start`, and sets `getCueTime`.
PLAYER_SCRIPTS = {
    "hls.js": """
        const hls = new Hls({startPosition: start});
        hls.loadSource(url);
        hls.attachMedia(video);
        hls.once(Hls.Events.FRAG_BUFFERED, () => { hls.subtitleTrack = 0; video.play(); });
        window.getCueTime = () => video.textTracks[0]?.cues?.[0]?.startTime;
    """,
    "shaka": """
        const player = new shaka.Player();
        const cues = [];
        player.configure("streaming.bufferingGoal", 60);
        player.configure("textDisplayFactory", () => ({
          append: (added) => cues.push(...added), remove: () => true, isTextVisible: () => true,
          configure() {}, destroy() {}, setTextVisibility() {}, setTextLanguage() {},
        }));
        player.attach(video).then(() => player.load(url, start || null))
          .then(() => player.selectTextTrack(player.getTextTracks()[0]));
        window.getCueTime = () => cues[0]?.startTime;
    """,
}
SETUP_SCRIPT = """
const [url, start] = arguments;
window.buffers = {};
const {addSourceBuffer, endOfStream} = MediaSource.prototype;
MediaSource.prototype.addSourceBuffer = function(type) {
  return buffers[type.split("/")[0]] = addSourceBuffer.call(this, type);
};
MediaSource.prototype.endOfStream = function() { window.hasEnded = true; endOfStream.call(this); };
window.listRangeEnds = (track) => {
  const {buffered} = buffers[track];
  return Array.from({length: buffered.length}, (_, index) => buffered.end(index));
};
"""
DURATION_S = 20
CUE_TIME_S = 17


def drop_frames(expression: str) -> str:
    return f"-fps_mode vfr -vf \"select='not({expression})'\""


@pytest.mark.parametrize(
    "file_name, arguments",
    [
        ("late-video.ts", drop_frames("lt(t,0.8)")),
        ("very-late-video.mkv", drop_frames("lt(t,4)")),
        ("late-audio.mkv", "-af atrim=start=0.6"),
        ("two-stills.mp4", drop_frames("between(t,3,7.99)+between(t,9,13.99)") + " -force_key_frames 2,8,14"),
        ("hidden-start.mp4", "-output_ts_offset -1.4"),
        ("hidden-units.mov", "-g 250 -output_ts_offset -7.32"),
        ("first-still.mp4", drop_frames("between(t,0.01,4)")),
    ],
    ids=lambda value: "" if value.startswith("-") else value,
)
def test_tracks_and_cues_keep_their_times(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, file_name: str, arguments: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    hidden_s = float(arguments.partition("-output_ts_offset -")[2] or 0)
    path = encode_media(tmp_path / file_name, f"{H264} {AAC} -s 160x90 {arguments}", DURATION_S + hidden_s)
    path.with_suffix(".en.srt").write_text(f"1\n00:00:{CUE_TIME_S},000 --> 00:00:19,000\nText\n")
    cluster.run("ingest", path, "--title", "film")
    for (player, script), start_s in itertools.product(PLAYER_SCRIPTS.items(), (0, 14.5)):
        browser.get((REPOSITORY / "tools/players/libraries.html").as_uri())
        browser.execute_script(SETUP_SCRIPT + script, issue_url(cluster, "film"), start_s)
        wait_until(lambda: browser.execute_script("return window.hasEnded && getCueTime()"), f"{player} has the film")
        assert browser.execute_script("return getCueTime()") == pytest.approx(CUE_TIME_S, abs=0.05), (player, start_s)
        for track in ("video", "audio"):
            end_times = browser.execute_script("return listRangeEnds(arguments[0])", track)
            assert end_times == [pytest.approx(DURATION_S, abs=0.05)], (player, start_s, track)


def test_renditions_with_different_timescales_leave_no_gap(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    paths = [
        encode_media(tmp_path / f"{rate}.mp4", f"{H264} {AAC} -s {size} -r {rate}000/1001 -g {2 * rate}", DURATION_S)
        for size, rate in (("160x90", 30), ("320x180", 60))
    ]
    cluster.run("ingest", *paths, "--title", "film")
    script = """
        const hls = new Hls({startLevel: 0});
        window.levels = [];
        hls.on(Hls.Events.FRAG_LOADED, (_, {frag}) => {
          if (frag.type != "main" || frag.sn == "initSegment") return;
          levels.push(frag.level);
          hls.loadLevel = Math.floor((frag.sn + 1) / 2) % 2;
        });
        hls.loadSource(url);
        hls.attachMedia(video);
    """
    browser.get((REPOSITORY / "tools/players/libraries.html").as_uri())
    browser.execute_script(SETUP_SCRIPT + script, issue_url(cluster, "film"), 0)
    wait_until(lambda: browser.execute_script("return window.hasEnded"), "hls.js has the film")
    assert len(list(itertools.groupby(browser.execute_script("return levels")))) > 3
    assert browser.execute_script("return listRangeEnds('video')") == [pytest.approx(DURATION_S, abs=0.1)]
