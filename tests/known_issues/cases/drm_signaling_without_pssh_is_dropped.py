"""Ingest drops a DASH package's Clear Key descriptor and its license URL, without a warning.

Promise: docs/drm.md keeps the signaling of each system, and docs/media.md says that ingest names what it leaves
out.
Trigger: each adaptation set has the ContentProtection element of DASH-IF Clear Key, with dashif:Laurl and no pssh
box.
Expected: the served MPD has the system id and the license URL, or ingest warns. --control: the manifest is
unchanged, and its Widevine system id must be served.
"""

import re
import tarfile
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, Playback, check_setup, exit_with_result
from tests.known_issues.support.media_support import create_cluster

PACKAGE_ARCHIVE = Path("tests/integration/media/shaka-packager-3.4.2-ladders.tar.xz")
CLEAR_KEY_SYSTEM_ID = "e2719d58-a985-b3c9-781a-b030af78d30e"
WIDEVINE_SYSTEM_ID = "edef8ba9-79d6-4ace-a3c8-27dcd51d21ed"
LICENSE_URL = "https://license.example.net/clearkey"

expected_texts = [WIDEVINE_SYSTEM_ID] if IS_CONTROL else [CLEAR_KEY_SYSTEM_ID, LICENSE_URL]
with create_cluster() as cluster:
    with tarfile.open(PACKAGE_ARCHIVE) as archive:
        archive.extractall(cluster.directory / "packages")
    manifest_path = cluster.directory / "packages/cenc-ladder/manifest.mpd"
    if not IS_CONTROL:
        descriptor = (
            f'<ContentProtection schemeIdUri="urn:uuid:{CLEAR_KEY_SYSTEM_ID}" value="ClearKey1.0">'
            f'<dashif:Laurl xmlns:dashif="https://dashif.org/CPS">{LICENSE_URL}</dashif:Laurl></ContentProtection>'
        )
        pattern = r'<ContentProtection value="cenc"[^>]*/>'
        manifest, descriptor_count = re.subn(pattern, rf"\g<0>{descriptor}", manifest_path.read_text())
        check_setup(descriptor_count, "manifest.mpd has no ContentProtection element for cenc")
        manifest_path.write_text(manifest)
    is_saved, output = cluster.attempt_ingest(manifest_path, "--title", "film")
    check_setup(is_saved, output)
    served_manifest = Playback(cluster, "film").fetch_required_file("manifest.mpd").decode()
served_texts = [text for text in expected_texts if text in served_manifest]
exit_with_result(
    served_texts == expected_texts or "warning" in output,
    f"{expected_texts} in the MPD, or a warning",
    f"{served_texts} {output!r}",
)
