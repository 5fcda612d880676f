"""`tracks add` of a package adds what the title lacks, and a source of a rendition adds no second one.

Trigger: a package with two renditions is saved before its French dub exists. The dub is added to its master
playlist, and `tracks add` gets that playlist; all earlier segments are unchanged. With --control, it gets only the
playlist of the dub.
Expected: the title has the dub, and still two renditions.
"""

import re
import tarfile
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

PACKAGE_ARCHIVE = Path("tests/integration/media/shaka-packager-3.4.2-ladders.tar.xz")

with PublishingCluster() as cluster:
    with tarfile.open(PACKAGE_ARCHIVE) as archive:
        archive.extractall(cluster.directory / "packages")
    master = cluster.directory / "packages/cbcs-ladder/master.m3u8"
    complete_text = master.read_text()
    first_text, count = re.subn(r'#EXT-X-MEDIA:TYPE=AUDIO,URI="fr.m3u8".*\n', "", complete_text)
    check_setup(count == 1, "master.m3u8 has no French audio")
    master.write_text(first_text)
    cluster.ingest_title("film", master)
    master.write_text(complete_text)
    cluster.run_cli("tracks", "add", "film", master.with_name("fr.m3u8") if IS_CONTROL else master, check=True)

    counts = len(HlsTitle(cluster, "film").list_variant_uris()), len(cluster.list_tracks("film", "audio"))
    exit_with_result(
        counts == (2, 2), "2 variants and 2 audio tracks", "{} variants and {} audio tracks".format(*counts)
    )
