"""HLS plays AAC from MPEG-TS wrongly after its format changes from 48 kHz stereo to 24 kHz mono. Ingest warns and exits
0.

Each half of the film has a 1,000 Hz tone of 4 s.
Expected: the HLS audio has 8 s of that tone, as the source does, or ingest refuses the file.
--control: both halves have the same format.
"""
import array
import subprocess

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import ENCODER_OPTIONS, HlsTitle, create_cluster

EXPECTED = "at least 7.5 s of the tone over HLS, or a refusal"


def measure_tone_duration(path):
    """Returns the seconds of decoded audio whose zero crossings match 1,000 Hz, in windows of 0.1 s."""
    command = ["ffmpeg", "-i", path, *"-vn -ac 1 -ar 48000 -f s16le -".split()]
    samples = array.array("h", subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True).stdout)
    windows = (samples[offset : offset + 4800] for offset in range(0, len(samples), 4800))
    return (
        sum(95 <= sum(left < 0 <= right for left, right in zip(window, window[1:])) <= 105 for window in windows) / 10
    )


with create_cluster() as cluster:
    for index, audio_format in enumerate(["-ar 48000 -ac 2", "-ar 48000 -ac 2" if IS_CONTROL else "-ar 24000 -ac 1"]):
        inputs = "-f lavfi -i testsrc2=d=4:s=160x90 -f lavfi -i sine=f=1000:d=4"
        cluster.run_ffmpeg(f"{inputs} {ENCODER_OPTIONS} {audio_format} part-{index}.ts")
    (cluster.directory / "parts.txt").write_text("file part-0.ts\nfile part-1.ts\n")
    cluster.run_ffmpeg("-f concat -i parts.txt -c copy film.ts")
    check_setup(measure_tone_duration(cluster.directory / "film.ts") >= 7.5, "the source lacks the tone")
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film.ts")
    if not is_saved:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    title = HlsTitle(cluster, "film")
    tone_duration_s = measure_tone_duration(title.download_track(title.list_media_uris("AUDIO")[0]))
exit_with_result(tone_duration_s >= 7.5, EXPECTED, f"tone_duration_s={tone_duration_s}")
