"""A film with a variable frame rate and B-frames gets a duration that ends before its last frames.

The film has 2 s of motion, and then a new picture at 15 s and at 29 s, like a screen recording. The duration is
computed from decode times, which lag the presentation times by two frames.
Expected: the MPD's duration is at least 29 s, or ingest warns.
--control: the film has no B-frames.
"""
import re

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise

with create_cluster() as cluster:
    options = rf"-an -vf select=lt(n\,50)+eq(n\,375)+eq(n\,725) -vsync vfr -bf {0 if IS_CONTROL else 3}"
    is_saved, output = cluster.attempt_ingest(encode_noise(cluster, "film.mp4", 30, options=options))
    check_setup(is_saved, output)
    mpd = HlsTitle(cluster, "film").playback.fetch_required_file("manifest.mpd").decode()
duration_s = float(re.search(r'mediaPresentationDuration="PT([\d.]+)S"', mpd)[1])
exit_with_result(duration_s >= 29 or "warning" in output, "a duration of at least 29 s", f"duration_s={duration_s}")
