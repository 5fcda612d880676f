"""The player page plays unusual media."""

import subprocess
import time

import pytest

from tests.support.isolation import KnownIssue
from tests.support.media_files import ENCODER_OPTIONS, encode_test_pattern, run_ffmpeg
from tests.support.polling import poll_until, wait_until
from tests.support.scripted_page import open_page
from tests.support.served_media import HlsTitle
from tests.support.title_transfers import attempt_ingest, ingest_title


@pytest.mark.parametrize("variant", ["default", pytest.param("middle", marks=pytest.mark.slow)])
def test_page_media_plays_short_first_aac_format(start_cluster, variant):
    """An MPEG-TS recording starts 0.15 s before its AAC changes from 4.0 to stereo. Needs Chromium.
    Expected: the page plays the title from its start, or ingest refuses it. Variant "middle": the 4.0 frames follow 1 s
    of stereo instead.
    """
    short_duration_s = 0.12
    parts = [(short_duration_s, "-af aformat=cl=4.0"), (12, "-ac 2")]
    if variant == "middle":
        parts = [(1, "-ac 2"), (short_duration_s, "-af aformat=cl=4.0"), (12, "-ac 2")]
    cluster = start_cluster(group_size=3, spares=0)
    for index, (duration_s, options) in enumerate(parts):
        inputs = f"-f lavfi -i testsrc2=d={duration_s}:s=160x90 -f lavfi -i anoisesrc=d={duration_s}:r=48000"
        run_ffmpeg(cluster, f"{inputs} {ENCODER_OPTIONS} {options} part-{index}.ts")
    (cluster.directory / "parts.txt").write_text("".join(f"file part-{index}.ts\n" for index in range(len(parts))))
    run_ffmpeg(cluster, "-f concat -i parts.txt -c copy film.ts")
    is_saved, output = attempt_ingest(cluster, cluster.directory / "film.ts")
    if not is_saved:
        return
    title = HlsTitle(cluster, "film")
    command = [
        "ffmpeg",
        "-v",
        "error",
        "-i",
        title.download_track(title.list_media_uris("AUDIO")[0]),
        "-f",
        "null",
        "-",
    ]
    errors = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True).stderr.splitlines()
    positions_s = {}
    for engine in ("hls", "dash"):
        with open_page(cluster, "--account", engine) as page:
            page.evaluate_script(
                "window.errors = [], video.addEventListener('error', () => errors.push(video.error.message))"
            )
            page.select_title("film", engine)
            poll_until(lambda: page.evaluate_script("video.currentTime > 2"), 8)
            positions_s[engine] = page.evaluate_script("video.currentTime")
            errors += page.evaluate_script("errors")[:1]
    assert min(positions_s.values()) > 2, f"positions_s={positions_s} errors={errors[:1] + errors[-1:]}"


def test_page_media_reports_undecodable_aac(start_cluster):
    """FFmpeg writes that layout when it converts AC-3 5.1 to AAC. Chromium's Media Source Extensions reject it.
    Expected: the film plays, or the page says that the browser cannot decode it.
    """
    condition = "document.querySelector('video').currentTime > 1 || document.body.innerText.includes('cannot decode')"
    cluster = start_cluster(group_size=3, spares=0)
    encode_test_pattern(cluster, "source.mp4", 20)
    run_ffmpeg(cluster, "-i source.mp4 -c:v copy -ac 6 -c:a ac3 source.mkv")
    run_ffmpeg(cluster, "-i source.mkv -c:v copy -c:a aac film.mp4")
    attempt_ingest(cluster, cluster.directory / "film.mp4")
    with open_page(cluster) as page:
        page.select_title("film")
        has_result = poll_until(lambda: page.evaluate_script(condition), 20)
        text = page.evaluate_script("document.body.innerText.slice(0, 100)")
    assert has_result, text


@pytest.mark.isolated
@pytest.mark.parametrize("variant", ["default", pytest.param("dash", marks=pytest.mark.slow)])
def test_page_media_plays_still_picture(start_cluster, variant):
    """The film has no frame from 5 s to 25 s, as in a screen recording or after FFmpeg's mpdecimate, and x264's
    default GOP.
    Expected: the page plays past 26 s. Variant "dash": the page uses DASH.
    """
    video = "document.querySelector('video')"
    cluster = start_cluster(group_size=3, spares=0)
    encoder = f"-c:v libx264 -preset veryfast -bf {3}"
    film = encode_test_pattern(cluster, "film.mp4", 40, f"-vf select='lt(t,5)+gt(t,25)' -fps_mode vfr {encoder}")
    ingest_title(cluster, "film", film)
    with open_page(cluster) as page:
        page.select_title("film", "dash" if variant == "dash" else "hls")
        has_continued = poll_until(lambda: page.evaluate_script(f"{video}.currentTime > 26"), 40)
        result = page.evaluate_script(f"[{video}.currentTime, document.body.innerText.slice(0, 90)]")
    assert has_continued, result


@pytest.mark.xfail(raises=KnownIssue, reason="known issue")
def test_page_media_plays_custom_aac_layout(start_cluster):
    """Known issue: Chromium rejects AAC with a program configuration element, which FFmpeg writes for the layout
    5.1(side).
    Expected: the page plays the film.
    """
    cluster = start_cluster(group_size=3, spares=0)
    layout = "5.1(side)"
    ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", 4, f"-af aformat=channel_layouts={layout}"))
    with open_page(cluster) as page:
        page.select_title("film")
        wait_until(lambda: page.evaluate_script("video.currentTime > 1 || messages.innerText != ''"), "a result", 30)
        time_s = page.evaluate_script("video.currentTime")
    if not (time_s > 1):
        raise KnownIssue(time_s)


@pytest.mark.isolated
@pytest.mark.xfail(raises=KnownIssue, reason="known issue")
def test_page_media_seeks_in_open_gops(start_cluster):
    """Known issue: Chromium's decoder fails after a seek in H.264 with open GOPs and B-frame pyramids.
    Expected: the film plays on after a seek.
    """
    cluster = start_cluster(group_size=3, spares=0)
    options = f"-g 50 -sc_threshold 0 -bf 3 -x264-params open-gop=1:b-adapt=0:b-pyramid={2}"
    run_ffmpeg(cluster, f"-f lavfi -i testsrc2=d=40:s=160x90 -c:v libx264 {options} film.mp4")
    ingest_title(cluster, "film", cluster.directory / "film.mp4")
    with open_page(cluster) as page:
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 0.2")
        page.evaluate_script("video.addEventListener('error', () => (window.decodeError ??= video.error.message))")
        page.evaluate_script("video.currentTime = 17")
        page.wait_for_condition("window.decodeError || video.currentTime > 18")
        error = page.evaluate_script("window.decodeError")
    if not (error is None):
        raise KnownIssue(error)


@pytest.mark.slow
def test_page_media_shows_dash_subtitles_at_double_speed(start_cluster):
    """The page plays DASH with subtitles at 2x speed. The film has one cue for each 2 s.
    Expected: every cue is shown.
    """
    start_s, end_s = 8, 48
    read_cues = """[video.currentTime, video.readyState, [...video.textTracks]
    .filter((track) => track.mode === 'showing').flatMap((track) => [...track.activeCues]).length]"""
    cluster = start_cluster(group_size=3, spares=0)
    film = encode_test_pattern(
        cluster, "film.mp4", 56, "-c:v libx264 -preset ultrafast -r 10 -g 20 -s 160x90 -ar 16000"
    )
    cues = "".join(f"1\n00:00:{2 * index:02},000 --> 00:00:{2 * index + 2:02},000\n{index}\n\n" for index in range(28))
    film.with_name("film.en.srt").write_text(cues)
    ingest_title(cluster, "film", film)
    sampled_indexes, shown_indexes = set(), set()
    with open_page(cluster) as page:
        page.select_title("film", "dash")
        page.wait_for_condition("video.currentTime > 1")
        page.evaluate_script("subtitles.selectedIndex = 1, subtitles.dispatchEvent(new Event('change'))")
        page.evaluate_script("video.playbackRate = 2")

        def sample_cues():
            position_s, ready_state, cue_count = page.evaluate_script(read_cues)
            if position_s > start_s and ready_state > 2 and 0.5 < position_s % 2 < 1.8:
                sampled_indexes.add(int(position_s // 2))
                if cue_count:
                    shown_indexes.add(int(position_s // 2))
            return position_s > end_s

        wait_until(sample_cues, f"position_s={end_s}", 90, 0.05)
    assert len(sampled_indexes) > 10, f"{sampled_indexes=}"
    missing_indexes = sorted(sampled_indexes - shown_indexes)
    assert not missing_indexes, f"{missing_indexes=}"


@pytest.mark.slow
def test_page_media_plays_keyframe_after_still_picture(start_cluster):
    """A film with a variable frame rate has a still picture from 6 s to 16 s, which a keyframe follows, as at a cut.
    Expected: the page plays it over HLS without a message, and the stored position is never ahead of the time played.
    """
    DURATION_S, watch_s = 60, 33
    cluster = start_cluster(group_size=3, spares=0)
    options = "-c:v libx264 -preset veryfast -s 160x90 -force_key_frames 16"
    options += ""
    options += " -vf select='not(between(t,6,15.99))' -vsync vfr"
    is_saved, output = attempt_ingest(cluster, encode_test_pattern(cluster, "film.mp4", DURATION_S, options))
    assert is_saved, output
    with open_page(cluster, "--account", "customer") as page:
        start_time, messages, stored_leads_s = time.monotonic(), {}, [0]
        page.select_title("film")
        page.wait_for_condition("video.currentTime > 0.5")
        while time.monotonic() - start_time < watch_s:
            message, position_s, duration_s = page.evaluate_script(
                "[messages.innerText, video.currentTime, video.duration]"
            )
            if message:
                messages.setdefault(message[:55], round(position_s, 1))
            streams = cluster.call_api("GET", "/v1/accounts/customer/positions")[1]["streams"]
            stored_leads_s.append(streams[0]["position_s"] - (time.monotonic() - start_time))
            time.sleep(0.2)
    assert (
        not messages and max(stored_leads_s) < 1
    ), f"max_stored_lead_s={max(stored_leads_s):.1f} {position_s=:.1f} {duration_s=} position_s_by_message={messages}"


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "dash"])
def test_page_media_seeks_in_long_gop(start_cluster, variant):
    """A film has a keyframe every 60 s, and the viewer seeks on the page to 100 s, 160 s and 220 s.
    Expected: each seek continues at its target, and the page reports no outage of the healthy cluster. Variant "dash":
    the page uses DASH instead of HLS.
    """
    max_overshoot_s = 5
    is_showing = "video.readyState > 2 && !video.seeking && video.style.visibility === ''"
    cluster = start_cluster(group_size=3, spares=0)
    options = f"-c:v libx264 -preset ultrafast -r 10 -g {600} -sc_threshold 0 -s 160x90 -ar 16000"
    ingest_title(cluster, "film", encode_test_pattern(cluster, "film.mp4", 300, options))
    failures = []
    with open_page(cluster) as page:
        page.select_title("film", "dash" if variant == "dash" else "hls")
        page.wait_for_condition("video.currentTime > 1")
        for target_s in (100, 160, 220):
            page.evaluate_script(f"video.currentTime = {target_s}")
            start_time, messages = time.monotonic(), set()

            def has_continued():
                messages.add(page.evaluate_script("messages.innerText"))
                return page.evaluate_script(f"{is_showing} && video.currentTime > {target_s + 0.2}")

            wait_until(has_continued, f"playback after target_s={target_s}", 60)
            position_s, wait_s = page.evaluate_script("video.currentTime"), time.monotonic() - start_time
            if position_s > target_s + max_overshoot_s or any(messages):
                failures.append(f"{target_s=} {position_s=:.1f} {wait_s=:.1f} message={max(messages)[:55]!r}")
    assert not failures, failures


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "dash"])
def test_page_media_skips_audio_gap(start_cluster, variant):
    """The audio of an MPEG-TS recording has a gap from 5 s to 13 s, and its video has none.
    Expected: the page continues after the gap (docs/players.md: "browser players skip to its end") and reaches the end.
    Variant "dash": the page uses DASH instead of HLS.
    """
    duration_s, gap_start_s = 20, 5
    gap_end_s = 13
    cluster = start_cluster(group_size=3, spares=0)
    options = f"-preset veryfast -af aselect='not(between(t,{gap_start_s},{gap_end_s}))'"
    is_saved, output = attempt_ingest(cluster, encode_test_pattern(cluster, "film.ts", duration_s, options))
    assert is_saved, output
    with open_page(cluster) as page:
        page.select_title("film", "dash" if variant == "dash" else "hls")
        page.wait_for_condition("video.currentTime > 1")
        messages = set()

        def has_ended():
            messages.add(page.evaluate_script("messages.innerText"))
            return page.evaluate_script("video.ended")

        poll_until(has_ended, 2 * duration_s)
        is_ended, position_s = page.evaluate_script("[video.ended, video.currentTime]")
    assert is_ended and not any(messages), f"{is_ended=} {position_s=:.1f} message={max(messages)[:55]!r}"


@pytest.mark.slow
@pytest.mark.parametrize("variant", ["default", "video", "dash"])
def test_page_media_plays_past_end_of_shorter_track(start_cluster, variant):
    """A film's audio ends at 6 s and its video at 16 s, as with silent end credits.
    Expected: the page plays the film to its end, as Chromium plays the source file. Variant "video": the video is the
    shorter track. Variant "dash": the page uses DASH instead of HLS.
    """
    duration_s = 16
    short_duration_s = 6
    video_s, audio_s = (short_duration_s, duration_s) if variant == "video" else (duration_s, short_duration_s)
    cluster = start_cluster(group_size=3, spares=0)
    run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=d={video_s}:s=160x90 -f lavfi -i sine=d={audio_s}:r=48000"
        " -c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -pix_fmt yuv420p -c:a aac film.mp4",
    )
    film = cluster.directory / "film.mp4"
    is_saved, output = attempt_ingest(cluster, film)
    assert is_saved, output
    with open_page(cluster) as page:
        page.select_title("film", "dash" if variant == "dash" else "hls")
        page.wait_for_condition("video.currentTime > 1")
        messages = set()

        def has_ended():
            messages.add(page.evaluate_script("messages.innerText"))
            return page.evaluate_script("video.ended")

        poll_until(has_ended, duration_s + 14)
        is_ended, position_s = page.evaluate_script("[video.ended, video.currentTime]")
        page.browser.get(film.as_uri())
        page.evaluate_script("document.querySelector('video').playbackRate = 8")
        page.wait_for_condition(f"document.querySelector('video').currentTime > {duration_s - 0.5}")
    assert (
        is_ended and position_s > duration_s - 0.5 and not any(messages)
    ), f"{is_ended=} {position_s=:.1f} message={max(messages)[:55]!r}"
