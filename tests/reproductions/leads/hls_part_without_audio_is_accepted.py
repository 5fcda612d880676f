"""An HLS package whose middle part has no audio is saved silently.

Trigger: three clips joined by `#EXT-X-DISCONTINUITY`; the second, such as a silent logo, has no audio track.
Expected: ingest refuses a package whose "parts differ in their tracks", or warns.
--control: the first part lacks the audio instead.
"""

from local_cluster import IS_CONTROL, exit_with_result
from media_support import create_cluster, encode_noise

with create_cluster() as cluster:
    for index in range(3):
        encode_noise(cluster, f"film/{index}.ts", 4, index + 1, "-an" if index == (0 if IS_CONTROL else 1) else "")
    manifest_path = cluster.directory / "film/index.m3u8"
    parts = "#EXT-X-DISCONTINUITY\n".join(f"#EXTINF:4.0,\n{index}.ts\n" for index in range(3))
    manifest_path.write_text(f"#EXTM3U\n#EXT-X-TARGETDURATION:4\n{parts}#EXT-X-ENDLIST\n")
    is_saved, output = cluster.attempt_ingest(manifest_path)
exit_with_result(not is_saved or "warning" in output, "a refusal or a warning", repr(output))
