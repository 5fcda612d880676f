"""A title signals each DRM system of its package; a second ingest skips only an unchanged source.

Trigger: an encrypted DASH package is saved. A ContentProtection element with the `pssh` box of another system is
then added to its MPD, which needs no new segments, and it is ingested again. With --control, that ingest has
--replace.
Expected: the title signals the system, or the second ingest fails or warns.
"""

import base64
import re
import struct
import tarfile
import uuid
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

PACKAGE_ARCHIVE = Path("tests/integration/media/shaka-packager-3.4.2-ladders.tar.xz")
SYSTEM_ID = uuid.UUID("3d5e6d35-9b9a-41e8-b843-dd3c6e72c42c")  # ChinaDRM.

with PublishingCluster() as cluster:
    with tarfile.open(PACKAGE_ARCHIVE) as archive:
        archive.extractall(cluster.directory / "packages")
    manifest = cluster.directory / "packages/cenc-ladder/manifest.mpd"
    cluster.ingest_title("film", manifest)

    box = base64.b64encode(struct.pack(">I4sI16sI4s", 36, b"pssh", 0, SYSTEM_ID.bytes, 4, b"data")).decode()
    element = f'<ContentProtection schemeIdUri="{SYSTEM_ID.urn}"><cenc:pssh>{box}</cenc:pssh></ContentProtection>'
    text, element_count = re.subn(r'<ContentProtection value="cenc"[^>]*/>', rf"\g<0>{element}", manifest.read_text())
    check_setup(element_count, "manifest.mpd has no ContentProtection element for cenc")
    manifest.write_text(text)
    is_saved, output = cluster.attempt_ingest(manifest, "--title", "film", *(["--replace"] if IS_CONTROL else []))
    is_signaled = SYSTEM_ID.urn in HlsTitle(cluster, "film").fetch_file("manifest.mpd").decode()
    exit_with_result(
        is_signaled or not is_saved or "warning" in output,
        "the new system in the MPD, a refusal or a warning",
        f"is_signaled={is_signaled} and output={output!r}",
    )
