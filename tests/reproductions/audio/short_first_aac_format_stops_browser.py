"""An MPEG-TS recording starts 0.15 s before its AAC changes from 4.0 to stereo. Needs Chromium.

Expected: the page plays the title from its start, or ingest refuses it. --control: the other format lasts 0.5 s.
--middle: the 4.0 frames follow 1 s of stereo instead.
"""
import subprocess
import sys

from local_cluster import IS_CONTROL, exit_with_result, wait_until
from media_support import ENCODER_OPTIONS, HlsTitle, create_cluster
from page_support import open_page

EXPECTED = "playback from the start, or a refusal"
SHORT_DURATION_S = 0.5 if IS_CONTROL else 0.12
PARTS = [(SHORT_DURATION_S, "-af aformat=cl=4.0"), (12, "-ac 2")]
if "--middle" in sys.argv:
    PARTS = [(1, "-ac 2"), (SHORT_DURATION_S, "-af aformat=cl=4.0"), (12, "-ac 2")]

with create_cluster() as cluster:
    for index, (duration_s, options) in enumerate(PARTS):
        inputs = f"-f lavfi -i testsrc2=d={duration_s}:s=160x90 -f lavfi -i anoisesrc=d={duration_s}:r=48000"
        cluster.run_ffmpeg(f"{inputs} {ENCODER_OPTIONS} {options} part-{index}.ts")
    (cluster.directory / "parts.txt").write_text("".join(f"file part-{index}.ts\n" for index in range(len(PARTS))))
    cluster.run_ffmpeg("-f concat -i parts.txt -c copy film.ts")
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film.ts")
    if not is_saved:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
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
            wait_until(lambda: page.evaluate_script("video.currentTime > 2"), 8)
            positions_s[engine] = page.evaluate_script("video.currentTime")
            errors += page.evaluate_script("errors")[:1]
exit_with_result(
    min(positions_s.values()) > 2, EXPECTED, f"positions_s={positions_s} errors={errors[:1] + errors[-1:]}"
)
