"""A complete DASH package is refused as lacking a segment, because `endNumber` is ignored.

Trigger: the period is 0.1 s longer than the last segment's nominal end, and `endNumber` names the last segment.
Expected: the package is saved.
--control: the period ends with the last segment.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster, encode_noise

with create_cluster() as cluster:
    manifest_path = encode_noise(cluster, "film/manifest.mpd", 8, options="-an -f dash -seg_duration 2 -use_timeline 0")
    text = manifest_path.read_text().replace("<SegmentTemplate ", '<SegmentTemplate endNumber="4" ')
    manifest_path.write_text(text if IS_CONTROL else text.replace("PT8.0S", "PT8.1S"))
    is_saved, output = cluster.attempt_ingest(manifest_path)
exit_with_result(is_saved, "a saved title", repr(output))
