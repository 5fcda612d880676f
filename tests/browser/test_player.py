"""The player page, with hls.js and dash.js in headless Chromium."""

import os
import signal
import time
from pathlib import Path

import pytest
from selenium.webdriver.remote.webdriver import WebDriver

from tests.browser.player_page import TITLE, TWO_TONES, PlayerPage
from tests.support.fixture_types import StartCluster
from tests.support.hls_client import HlsClient, issue_url
from tests.support.local_cluster import LocalCluster
from tests.support.media_samples import AAC, H264, WITH_SUBTITLES, encode_media
from tests.support.polling import wait_until


@pytest.mark.parametrize("engine, extension", [("hls", "mp4"), ("dash", "mp4"), ("hls", "ts"), ("dash", "ts")])
def test_plays_seeks_and_switches_audio_through_node_faults(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str, extension: str
) -> None:
    cluster = start_cluster(group_size=3)  # In a small group, each fault soon affects a unit.
    cluster.run("ingest", encode_media(tmp_path / f"film.{extension}", TWO_TONES, 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.wait_for("Math.abs(measureFrequency() - 440) < 50")

    paused_pid = cluster.get_node(0, 0)["pid"]
    os.kill(paused_pid, signal.SIGSTOP)
    page.select_option("audio", "French")
    time.sleep(4)
    os.kill(paused_pid, signal.SIGCONT)
    page.wait_for("Math.abs(measureFrequency() - 3000) < 50 && video.currentTime > 9")

    cluster.kill_node(0, 1)
    page.wait_for("video.currentTime > 21")
    page.evaluate_script("video.currentTime = 79.5")
    page.wait_for("video.ended")
    assert page.evaluate_script("monitor.stalls") == []
    assert page.evaluate_script("monitor.maxBuffer") < 6.1
    assert page.evaluate_script("video.played.length") == 2  # A jump over a gap would add a range.
    assert page.evaluate_script("video.duration") == pytest.approx(90, abs=0.1)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_resumes_after_a_headend_restart(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", TWO_TONES, 90), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    cluster.kill_all("headends")
    page.evaluate_script("video.currentTime = 40")
    page.wait_for("video.currentTime > 42.5")
    stop_position_s = page.evaluate_script("video.pause(), video.currentTime")
    browser.get("about:blank")
    cluster.up()
    page = PlayerPage(browser, cluster, engine)
    assert stop_position_s - 2.1 < page.get_start_position_s() <= stop_position_s


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_adapts_bitrate_and_shows_subtitles(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    encodes = [
        encode_media(tmp_path / f"{size}.mkv", f"{WITH_SUBTITLES} {H264} {AAC} -s {size}", 40)
        for size in ("320x180", "160x90")
    ]
    cluster.run("ingest", *encodes, "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.select_option("subtitles", "Track 1")
    page.wait_for("[...video.textTracks].some((track) => track.activeCues?.[0]?.text.startsWith('Други ред'))")
    page.wait_for("video.videoHeight === 180")
    page.select_option("quality", "90p")
    page.wait_for("video.videoHeight === 90")
    assert page.evaluate_script("monitor.stalls") == []


@pytest.mark.parametrize("engine, other_engine", [("hls", "dash"), ("dash", "hls")])
def test_choices_survive_a_rewind_and_a_resume(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str, other_engine: str
) -> None:
    (tmp_path / "cues.srt").write_text("1\n00:00:00,500 --> 00:01:29,000\nЗдраво\n")
    arguments = TWO_TONES.replace("-map 0", "-i cues.srt -map 0") + " -map 3 -metadata:s:s language=srp"
    encodes = [encode_media(tmp_path / f"{size}.mkv", f"{arguments} -s {size}", 90) for size in ("320x180", "160x90")]
    cluster.run("ingest", *encodes, "--title", TITLE)
    menus = "[audio, subtitles, quality].map((menu) => menu.selectedOptions[0]?.text).join()"
    plays_choices = (
        f"{menus} === 'French,Serbian,90p' && video.videoHeight === 90 && Math.abs(measureFrequency() - 3000) < 50 && "
        "[...video.textTracks].some((track) => track.mode === 'showing' && track.activeCues[0]?.text === 'Здраво')"
    )
    page = PlayerPage(browser, cluster, engine)
    page.wait_for(f"{menus} === 'English,Off,Auto (180p)' && video.currentTime > 8")
    for menu_id, label in (("audio", "French"), ("subtitles", "Serbian"), ("quality", "90p")):
        page.select_option(menu_id, label)
    page.wait_for(plays_choices)

    page.evaluate_script("video.currentTime = 2")
    page.wait_for(f"video.currentTime > 3 && video.currentTime < 8 && {plays_choices}")
    page.select_option("format", other_engine.upper())
    page.wait_for(f"video.played.length > 0 && {plays_choices}")
    browser.get("about:blank")
    page = PlayerPage(browser, cluster, engine)
    assert page.evaluate_script("video.videoHeight") == 90
    assert wait_until(lambda: page.evaluate_script("measureFrequency()"), "audio plays") == pytest.approx(3000, abs=500)
    page.wait_for(plays_choices)

    # The browser's own menu changes the mode of a track.
    page.evaluate_script("window.track = [...video.textTracks].find((track) => track.mode === 'showing'), null")
    for mode, label in (("disabled", "Off"), ("showing", "Serbian")):
        page.evaluate_script(f"track.mode = '{mode}'")
        page.wait_for(f"{menus} === 'French,{label},90p'")


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_seeks_into_a_long_gop(cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str) -> None:
    cluster.run("ingest", encode_media(tmp_path / "film.mp4", f"{H264} {AAC} -g 250", 60), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    page.evaluate_script("video.currentTime = 38")
    page.wait_for("video.currentTime > 51")
    assert page.evaluate_script("monitor.stalls") == []
    assert page.evaluate_script("video.played.start(video.played.length - 1)") == pytest.approx(38, abs=0.1)


@pytest.mark.parametrize("engine", ["hls", "dash"])
def test_plays_a_capture_that_starts_inside_a_gop(
    cluster: LocalCluster, browser: WebDriver, tmp_path: Path, engine: str
) -> None:
    capture = encode_media(tmp_path / "capture.ts", f"{H264} {AAC}")
    capture.write_bytes(capture.read_bytes()[188 * 150 :])
    cluster.run("ingest", capture, "--title", TITLE)
    PlayerPage(browser, cluster, engine).wait_for("video.currentTime > 3")


def test_encrypted_title_plays_with_its_key(cluster: LocalCluster, browser: WebDriver) -> None:
    # A test pattern, encrypted by Shaka Packager (scheme cenc) with 16 bytes 0x11 as the key id and 0x22 as the key.
    source = Path(__file__).with_name("encrypted.mp4")
    cluster.run("ingest", source)
    assert cluster.export_title("encrypted") == source.read_bytes()
    playlist = HlsClient(cluster, issue_url(cluster, "encrypted")).fetch_body("0/0/playlist.m3u8").decode()
    assert "METHOD=SAMPLE-AES-CTR" in playlist and f"KEYID=0x{'11' * 16}" in playlist
    browser.get(issue_url(cluster, "--page", "--all-titles"))
    script = """
    const player = dashjs.MediaPlayer().create();
    player.setProtectionData({"org.w3.clearkey": {clearkeys: {EREREREREREREREREREREQ: "IiIiIiIiIiIiIiIiIiIiIg"}}});
    player.initialize(video, arguments[0], true);
    """
    browser.execute_script(script, issue_url(cluster, "encrypted", "--dash"))
    wait_until(
        lambda: browser.execute_script("return video.currentTime > 5.9 && !!video.mediaKeys"), "the title has played"
    )
    assert browser.execute_script("return video.played.end(0) - video.played.start(0)") == pytest.approx(6, abs=0.1)


@pytest.mark.parametrize("engine, file_name", [("hls", "film.ts"), ("dash", "film.mkv")])
def test_audio_stays_in_sync_after_a_gap(
    start_cluster: StartCluster, browser: WebDriver, tmp_path: Path, engine: str, file_name: str
) -> None:
    cluster = start_cluster(group_size=3, spares=0)
    tones = "-f lavfi -i \"aevalsrc='0.3*sin(2*PI*t*if(lt(t,7),1000,3000))':d=16:s=48000\" -map 0 -map 2"
    gap = r"-bsf:a 'noise=drop=between(n\,110\,170)' -pes_payload_size 0"  # From 2.3 s to 3.6 s, inside a unit.
    cluster.run("ingest", encode_media(tmp_path / file_name, f"{tones} {H264} {AAC} {gap}", 16), "--title", TITLE)
    page = PlayerPage(browser, cluster, engine)
    browser.execute_script(
        "setInterval(() => { if (Math.abs(measureFrequency() - 3000) < 50) window.toneTime ??= video.currentTime }, 20)"
    )
    page.wait_for("window.toneTime")
    assert page.evaluate_script("toneTime") > 6.8
