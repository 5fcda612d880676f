"""A directory with an HLS and a DASH manifest for the same segments fails if the audio outlasts the video by over 1 s.

The MPD declares the duration of its longest track. Ingest then takes the manifests for two titles with one name, and
exits 1 on every run. Version 0.2.0 saves one title and exits 0.
Expected: one title and exit status 0.
--control: the audio ends with the video.
"""
import re

from local_cluster import IS_CONTROL, exit_with_result
from media_support import ENCODER_OPTIONS, create_cluster

AUDIO_DURATION_S = 12 if IS_CONTROL else 14
with create_cluster() as cluster:
    manifest = cluster.directory / "library/film/manifest.mpd"
    manifest.parent.mkdir(parents=True)
    cluster.run_ffmpeg(
        f"-f lavfi -i testsrc2=d=12:s=160x90 -f lavfi -i sine=d={AUDIO_DURATION_S}:r=48000 {ENCODER_OPTIONS}"
        f" -f dash -seg_duration 2 -hls_playlist 1 {manifest}"
    )
    # FFmpeg declares the video's duration, which hides the end of the audio.
    duration_pattern = r'(?<=mediaPresentationDuration=")[^"]+'
    manifest.write_text(re.sub(duration_pattern, f"PT{AUDIO_DURATION_S}S", manifest.read_text()))
    is_saved, output = cluster.attempt_ingest(cluster.directory / "library")
    titles = cluster.list_titles()
exit_with_result(is_saved and titles == ["film"], "one title and exit status 0", f"titles={titles} output={output!r}")
