"""In an MPEG-TS file that joins several clips, the served audio drifts from the video at each splice.

The file is the concatenation of 20 clips from FFmpeg. As usual, each clip's audio is a fraction of a frame longer than
its video.
Expected: over HLS, the last clip's audio is within 0.1 s of its video, or ingest refuses the file or warns.
--control: the file has one clip.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, measure_audio_delay

CLIP_COUNT = 1 if IS_CONTROL else 20
EXPECTED = "an audio delay under 0.1 s, a refusal or a warning"
with create_cluster() as cluster:
    with open(cluster.directory / "film.ts", "wb") as film:
        for index in range(CLIP_COUNT):
            clip = encode_noise(cluster, "clip.ts", 4, seed=index + 1)
            film.write(clip.read_bytes())
    is_saved, output = cluster.attempt_ingest(film.name)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    title = HlsTitle(cluster, "film")
    audio_delay_s = measure_audio_delay(clip, title.list_video_packets(), title.list_audio_packets())
exit_with_result(abs(audio_delay_s) < 0.1, EXPECTED, f"audio_delay_s={audio_delay_s:.3f} and no warning")
