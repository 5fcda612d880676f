"""docs/media.md: two manifests for the same video segments give one title, and ingest names the second.

Trigger: a package directory in which each manifest has a track that the other lacks, as with TTML for DASH and
WebVTT for HLS. Here, only the MPD has the French audio, and only the playlist has the subtitles. With --control,
both have all.
Expected: the command saves one title and exits 0, or it fails and publishes nothing.
"""

import re
import tarfile
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import PublishingCluster

PACKAGE_ARCHIVE = Path("tests/integration/media/shaka-packager-3.4.2-ladders.tar.xz")


def remove_text(path, pattern):
    text, count = re.subn(pattern, "", path.read_text(), flags=re.S)
    check_setup(count == 1, f"pattern={pattern} has count={count} in {path.name}")
    path.write_text(text)


with PublishingCluster() as cluster:
    with tarfile.open(PACKAGE_ARCHIVE) as archive:
        archive.extractall(cluster.directory / "packages")
    package = cluster.directory / "packages/cbcs-ladder"
    if not IS_CONTROL:
        remove_text(package / "master.m3u8", r'#EXT-X-MEDIA:TYPE=AUDIO,URI="fr.m3u8"[^\n]*\n')
        remove_text(package / "manifest.mpd", r'<AdaptationSet[^>]*contentType="text".*?</AdaptationSet>')
        (package / "fr.m3u8").unlink()
    is_saved, output = cluster.attempt_ingest(package)
    tracks = [track["kind"] for name in cluster.list_titles() for track in cluster.list_tracks(name)]
    exit_with_result(
        is_saved == bool(tracks),
        "exit status 0 with a title, or 1 without",
        f"is_saved={is_saved}, tracks {tracks} and {output!r}",
    )
