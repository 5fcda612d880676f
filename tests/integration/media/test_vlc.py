"""VLC plays a title's subtitles."""

import subprocess
import tempfile
from pathlib import Path

import pytest

from tests.support.media_files import encode_test_pattern, run_ffmpeg
from tests.support.polling import poll_until, wait_until
from tests.support.title_transfers import ingest_title


def format_time(seconds):
    return f"00:{seconds // 60:02}:{seconds % 60:02},000"


@pytest.mark.isolated
@pytest.mark.slow
def test_vlc_shows_cue_before_silence(start_cluster):
    """VLC over HLS must show the last cue before a pause in the dialogue. Needs vlc-bin, vlc-plugin-base and a font.
    The film is black, so any bright pixel is a subtitle. Cues are at 2-4 s, 6-8 s and 13-15 s, and again from 100
    s.
    Expected: VLC renders each of the first three cues.
    """
    duration_s, frame_rate, luma_size = 120, 25, 320 * 180
    checked_start_times_s, played_s = [2, 6, 13], 17
    cluster = start_cluster(group_size=3, spares=0)
    with tempfile.TemporaryDirectory() as output_directory:
        run_ffmpeg(
            cluster,
            f"-f lavfi -i color=black:d={duration_s}:s=320x180 -f lavfi -i sine=d={duration_s}:r=48000"
            " -c:v libx264 -preset ultrafast -g 50 -c:a aac film.mp4",
        )
        start_times_s = [*checked_start_times_s, *range(100, duration_s - 3, 5)]
        cue_times = [(start, start + 2) for start in start_times_s]
        (cluster.directory / "film.en.srt").write_text(
            "".join(f"{start}\n{format_time(start)} --> {format_time(end)}\nHello\n\n" for start, end in cue_times)
        )
        ingest_title(cluster, "film", cluster.directory / "film.mp4")
        url = cluster.run("url", "film").stdout.strip()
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
        min_size = played_s * frame_rate * luma_size * 3 // 2
        wait_until(lambda: frame_path.exists() and frame_path.stat().st_size > min_size, f"{played_s} s of frames", 40)
        player.kill()
        frames = frame_path.read_bytes().split(b"FRAME\n")[1:]
    shown_times_s = [
        start for start in checked_start_times_s if max(frames[(start + 1) * frame_rate][:luma_size]) > 128
    ]
    assert shown_times_s == checked_start_times_s, shown_times_s


@pytest.mark.isolated
@pytest.mark.slow
def test_vlc_starts_with_subtitles(start_cluster):
    """VLC must start a title with a subtitle track at a later time (--start-time) over HLS. Needs vlc-bin,
    vlc-plugin-base. No subtitle is selected.
    Expected: frames within 20 s of a start at 200 s.
    """
    duration_s, cue_interval_s, frame_length = 300, 6, 160 * 90 * 3 // 2
    cluster = start_cluster(group_size=3, spares=0)
    with tempfile.TemporaryDirectory() as output_directory:
        film = encode_test_pattern(cluster, "film.mp4", duration_s, "-preset ultrafast -pix_fmt yuv420p -s 160x90")
        cue_count = duration_s // cue_interval_s
        cue_times = [(index * cue_interval_s + 1, index * cue_interval_s + 4) for index in range(cue_count)]
        film.with_name("film.en.srt").write_text(
            "".join(f"{start}\n{format_time(start)} --> {format_time(end)}\nText\n\n" for start, end in cue_times)
        )
        ingest_title(cluster, "film", film)
        url = cluster.run("url", "film").stdout.strip()
        Path(output_directory).chmod(0o777)  # VLC runs only as an unprivileged user.
        frame_path = Path(output_directory, "frames.yuv")
        command = ["vlc", "-I", "dummy", "--vout", "yuv", "--yuv-file", frame_path, "--aout", "adummy"]
        cluster.children.append(
            subprocess.Popen(
                [*command, "--start-time", "200", url],
                user=65534,
                env={"HOME": output_directory, "PATH": "/usr/bin"},
                stdin=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        )

        def count_frames():
            return frame_path.stat().st_size // frame_length if frame_path.exists() else 0

        poll_until(lambda: count_frames() >= 50, 20)
        frame_count = count_frames()
    assert frame_count >= 50, f"frame_count={frame_count}"
