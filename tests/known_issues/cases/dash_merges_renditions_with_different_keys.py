"""An encrypted package keeps its key ids and signaling, so players get the license of each rendition.

Trigger: the SD and HD renditions have different keys, and each `pssh` box names only its own key. The package has
them in two adaptation sets, as DASH-IF requires; the served MPD has one. Shaka Player uses one box for each system
and set, so it never requests the other key, and drops that rendition; a device with only an SD license plays
nothing.
With --control, each box names all keys.
Expected: in each adaptation set, the boxes of the set and of its first representation cover the keys of all.
"""

import base64
import re
import struct
import tarfile
import uuid
from xml.etree import ElementTree
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.publishing_support import HlsTitle, PublishingCluster

PACKAGE_ARCHIVE = Path("tests/integration/media/shaka-packager-3.4.2-ladders.tar.xz")
COMMON_SYSTEM = uuid.UUID("1077efec-c0b2-4d02-ace3-3c1e52e2fb4b")
KEY_ID_PATTERN = r'default_KID="([^"]+)"/>'


def format_element(key_ids):
    payload = struct.pack(">4sI16sI", b"pssh", 1 << 24, COMMON_SYSTEM.bytes, len(key_ids))
    payload += b"".join(uuid.UUID(key_id).bytes for key_id in key_ids) + bytes(4)
    box = base64.b64encode(struct.pack(">I", 4 + len(payload)) + payload).decode()
    return f'<ContentProtection schemeIdUri="{COMMON_SYSTEM.urn}"><cenc:pssh>{box}</cenc:pssh></ContentProtection>'


def list_unrequested_keys(manifest_text):
    key_ids = []
    for adaptation_set in ElementTree.fromstring(manifest_text).iterfind(".//{*}AdaptationSet"):
        elements = adaptation_set.findall("{*}ContentProtection")
        elements += adaptation_set.find("{*}Representation").findall("{*}ContentProtection")
        boxes = b"".join(
            base64.b64decode(box.text)
            for element in elements
            if element.get("schemeIdUri") == COMMON_SYSTEM.urn
            for box in element.findall("{*}pssh")
        )
        set_key_ids = {element.get("{urn:mpeg:cenc:2013}default_KID") for element in adaptation_set.iter()} - {None}
        key_ids += [key_id for key_id in set_key_ids if uuid.UUID(key_id).bytes not in boxes]
    return key_ids


with PublishingCluster() as cluster:
    with tarfile.open(PACKAGE_ARCHIVE) as archive:
        archive.extractall(cluster.directory / "packages")
    manifest = cluster.directory / "packages/cenc-ladder/manifest.mpd"
    all_key_ids = sorted(set(re.findall(KEY_ID_PATTERN, manifest.read_text())))

    def append_element(match):
        return match[0] + format_element(all_key_ids if IS_CONTROL else [match[1]])

    manifest.write_text(re.sub(KEY_ID_PATTERN, append_element, manifest.read_text()))
    check_setup(len(all_key_ids) == 3 and not list_unrequested_keys(manifest.read_text()), "the package's MPD is wrong")
    cluster.ingest_title("film", manifest)
    key_ids = list_unrequested_keys(HlsTitle(cluster, "film").fetch_file("manifest.mpd").decode())
    exit_with_result(not key_ids, "no key that only a later representation signals", key_ids)
