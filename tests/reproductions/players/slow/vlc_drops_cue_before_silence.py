"""VLC over HLS must show the last cue before a pause in the dialogue. Needs vlc-bin, vlc-plugin-base and a font.

The film is black, so any bright pixel is a subtitle. Cues are at 2-4 s, 6-8 s and 13-15 s, and again from 100 s.
Expected: VLC renders each of the first three cues.
--control: the dialogue continues at 18 s, with a cue every 5 s.
--overlapping: a second trigger. A cue of 4 s starts every 3 s, as in roll-up or automatic captions. VLC renders none.
"""
import subprocess
import sys
import tempfile
from pathlib import Path

from local_cluster import IS_CONTROL, LocalCluster, exit_with_result, wait_until

DURATION_S, FRAME_RATE, LUMA_SIZE = 120, 25, 320 * 180
CHECKED_START_TIMES_S, PLAYED_S = [2, 6, 13], 17


def format_time(seconds):
    return f"00:{seconds // 60:02}:{seconds % 60:02},000"


with LocalCluster("--group-size", 3, "--spares", 0) as cluster, tempfile.TemporaryDirectory() as output_directory:
    cluster.run_ffmpeg(
        f"-f lavfi -i color=black:d={DURATION_S}:s=320x180 -f lavfi -i sine=d={DURATION_S}:r=48000"
        " -c:v libx264 -preset ultrafast -g 50 -c:a aac film.mp4"
    )
    start_times_s = [*CHECKED_START_TIMES_S, *range(18 if IS_CONTROL else 100, DURATION_S - 3, 5)]
    cue_times = [(start, start + 2) for start in start_times_s]
    if "--overlapping" in sys.argv and not IS_CONTROL:
        cue_times = [(start, start + 4) for start in range(1, DURATION_S - 5, 3)]
    (cluster.directory / "film.en.srt").write_text(
        "".join(f"{start}\n{format_time(start)} --> {format_time(end)}\nHello\n\n" for start, end in cue_times)
    )
    cluster.ingest_title("film", cluster.directory / "film.mp4")
    url = cluster.run_cli("url", "film", check=True).stdout.strip()
    Path(output_directory).chmod(0o777)  # VLC runs only as an unprivileged user.
    frame_path = Path(output_directory, "frames.yuv")
    command = ["vlc", "-I", "dummy", "--vout", "yuv", "--yuv-file", frame_path, "--aout", "adummy"]
    player = subprocess.Popen(
        [*command, "--no-video-title-show", "--sub-track", "0", url],
        user=65534,
        env={"HOME": output_directory, "PATH": "/usr/bin"},
        stdin=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    cluster.children.append(player)
    min_size = PLAYED_S * FRAME_RATE * LUMA_SIZE * 3 // 2
    wait_until(lambda: frame_path.exists() and frame_path.stat().st_size > min_size, 40, f"{PLAYED_S} s of frames")
    player.kill()
    frames = frame_path.read_bytes().split(b"FRAME\n")[1:]
shown_times_s = [start for start in CHECKED_START_TIMES_S if max(frames[(start + 1) * FRAME_RATE][:LUMA_SIZE]) > 128]
exit_with_result(shown_times_s == CHECKED_START_TIMES_S, f"cues at {CHECKED_START_TIMES_S} s", shown_times_s)
