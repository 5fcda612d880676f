"""docs/media.md: ingest leaves out trick-play tracks, and warns about each.

Trigger: the directory of a package whose MPD marks a track of 0.5 frames/s as trick mode, and whose master playlist
lists it as a variant, as `packager ...,trick_play_factor=1` writes them. With --control, ingest gets only the MPD.
Expected: the title has one video track, or ingest warns.
"""

import re

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import PublishingCluster

PROPERTY = '<EssentialProperty schemeIdUri="http://dashif.org/guidelines/trickmode" value="0"/>'

with PublishingCluster() as cluster:
    package = cluster.directory / "film"
    package.mkdir()
    cluster.encode_noise("source.mp4", 12, options="-an -bf 0")
    cluster.run_ffmpeg("-i source.mp4 -vf fps=0.5 -c:v libx264 -g 1 trick.mp4")
    cluster.run_ffmpeg(
        "-i source.mp4 -i trick.mp4 -map 0 -map 1 -c copy -f dash -seg_duration 2 -hls_playlist 1 film/manifest.mpd"
    )
    text, count = re.subn(r'<AdaptationSet id="1"[^>]*>', rf"\g<0>{PROPERTY}", (package / "manifest.mpd").read_text())
    check_setup(count == 1, "the MPD has no second adaptation set")
    (package / "manifest.mpd").write_text(text)
    is_saved, output = cluster.attempt_ingest(package / "manifest.mpd" if IS_CONTROL else package)
    check_setup(is_saved, output)
    video_count = len(cluster.list_tracks("film", "video"))
    exit_with_result(
        video_count == 1 or "warning" in output, "1 video track, or a warning", f"{video_count} and {output!r}"
    )
