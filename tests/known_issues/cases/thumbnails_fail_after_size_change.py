"""`--thumbnails` fails with "ffmpeg has written 8 of 6 frames" for a title whose picture size changes.

Promise: docs/thumbnails.md makes thumbnails from any saved video that is not encrypted; docs/media.md saves such
video.
Trigger: H.264 changes from 320x180 to 640x360 at 6 of 12 s.
Expected: `tracks add --thumbnails` succeeds, and the I-frame playlist has a frame every 2 s. --control: both halves
are 320x180.
"""

import re

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster
from tests.support.gateway_playback import parse_playlist_uris

sizes = ("320x180", "320x180") if IS_CONTROL else ("320x180", "640x360")
with create_cluster() as cluster:
    options = "-c:v libx264 -preset veryfast -g 50 -bf 0 -pix_fmt yuv420p -f h264"
    parts = [cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=6:s={size} {options} -") for size in sizes]
    (cluster.directory / "video.h264").write_bytes(b"".join(parts))
    cluster.run_ffmpeg("-r 25 -i video.h264 -c copy film.mp4")
    check_setup(*cluster.attempt_ingest(cluster.directory / "film.mp4"))
    result = cluster.run_cli("tracks", "add", "film", "--thumbnails")
    title = HlsTitle(cluster, "film")
    uris = re.findall(r'^#EXT-X-I-FRAME-STREAM-INF:.*URI="([^"]+)"', title.master_playlist, re.MULTILINE)
    frame_count = len(parse_playlist_uris(title.playback.fetch_required_file(uris[0]))) if uris else 0
exit_with_result(
    (result.returncode, frame_count) == (0, 6),
    "exit_status=0 and frame_count=6",
    f"exit_status={result.returncode} and frame_count={frame_count} {result.stderr!r}",
)
