"""A film's audio ends at 6 s and its video at 16 s, as with silent end credits. Needs Selenium and Chromium.

Expected: the page plays the film to its end, as Chromium plays the source file.
--control: both tracks last 16 s. --video: the video is the shorter track. --dash: the page uses DASH instead of HLS.
"""
import sys

from local_cluster import IS_CONTROL, LocalCluster, check_setup, exit_with_result, wait_until
from page_support import open_page

DURATION_S = 16
SHORT_DURATION_S = DURATION_S if IS_CONTROL else 6
video_s, audio_s = (SHORT_DURATION_S, DURATION_S) if "--video" in sys.argv else (DURATION_S, SHORT_DURATION_S)

with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=d={video_s}:s=160x90 -f lavfi -i sine=d={audio_s}:r=48000"
        " -c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -pix_fmt yuv420p -c:a aac film.mp4"
    )
    film = cluster.directory / "film.mp4"
    check_setup(*cluster.attempt_ingest(film))
    with open_page(cluster) as page:
        page.select_title("film", "dash" if "--dash" in sys.argv else "hls")
        page.wait_for_condition("video.currentTime > 1")
        messages = set()

        def has_ended():
            messages.add(page.evaluate_script("messages.innerText"))
            return page.evaluate_script("video.ended")

        wait_until(has_ended, DURATION_S + 14)
        is_ended, position_s = page.evaluate_script("[video.ended, video.currentTime]")
        page.browser.get(film.as_uri())
        page.evaluate_script("document.querySelector('video').playbackRate = 8")
        page.wait_for_condition(f"document.querySelector('video').currentTime > {DURATION_S - 0.5}")
exit_with_result(
    is_ended and position_s > DURATION_S - 0.5 and not any(messages),
    f"the end at position_s={DURATION_S} without a message",
    f"{is_ended=} {position_s=:.1f} message={max(messages)[:55]!r}",
)
