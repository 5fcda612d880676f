"""One audio segment's URL returns the audio of another rendition, depending on the previous video request.

Trigger: two renditions have constant-bitrate AC-3 with equal settings and labels, but different content, such as two
mixes.
Expected: "the one with the lowest bitrate supplies it", so the segment's bytes are always the same.
--control: both renditions have the same audio.
"""

from local_cluster import IS_CONTROL, Playback, exit_with_result
from media_support import create_cluster

with create_cluster() as cluster:
    for name, size, frequency in (("low", "160x90", 440), ("high", "320x180", 440 if IS_CONTROL else 880)):
        inputs = f"-f lavfi -i testsrc2=d=10:s={size} -f lavfi -i sine=d=10:r=48000:f={frequency}"
        cluster.run_ffmpeg(f"{inputs} -c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -c:a ac3 {name}.mp4")
    cluster.ingest_title("film", cluster.directory / "low.mp4", cluster.directory / "high.mp4")
    segments = set()
    for rendition in (0, 1):
        playback = Playback(cluster, "film")
        playback.fetch_required_file(f"{rendition}/0/1.m4s")
        segments.add(playback.fetch_required_file("0/1/1.m4s"))
exit_with_result(len(segments) == 1, "1 content of 0/1/1.m4s", len(segments))
