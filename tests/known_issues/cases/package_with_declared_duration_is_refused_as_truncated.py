"""Periods and discontinuities are joined, and a package is refused only if a segment is truncated.

Trigger: the init segment has an `mehd` box with the duration of the whole track, as Shaka Packager writes it. An
MPD has two periods with that init segment (`packager --ad_cues 6`), and a playlist has a discontinuity for an
inserted clip.
With --control, the init segment has no `mehd` box.
Expected: both are saved with all frames.
"""

import struct
from pathlib import Path

from tests.known_issues.support.local_cluster import IS_CONTROL, exit_with_result
from tests.known_issues.support.publishing_support import PublishingCluster

PERIOD = """<Period duration="PT6S"><AdaptationSet contentType="video">
<Representation id="0" bandwidth="500000" codecs="avc1.64000b" mimeType="video/mp4">
<SegmentTemplate timescale="1" duration="2" presentationTimeOffset="{start_s}" startNumber="{number}"
 initialization="init.mp4" media="$Number$.m4s"/></Representation></AdaptationSet></Period>"""


def declare_duration(path, duration_s):
    data = bytearray(path.read_bytes())
    [timescale] = struct.unpack_from(">I", data, data.index(b"mvhd") + 16)
    box = struct.pack(">I4sII", 16, b"mehd", 0, duration_s * timescale)
    for offset in (data.index(b"moov") - 4, data.index(b"mvex") - 4):
        struct.pack_into(">I", data, offset, struct.unpack_from(">I", data, offset)[0] + len(box))
    offset = data.index(b"mvex") + 4
    path.write_bytes(data[:offset] + box + data[offset:])


def list_segments(directory, numbers):
    return f'#EXT-X-MAP:URI="{directory}init.mp4"\n' + "".join(
        f"#EXTINF:2,\n{directory}{number}.m4s\n" for number in numbers
    )


with PublishingCluster() as cluster:
    for directory, duration_s in (("package", 12), ("package/clip", 2)):
        options = "-an -bf 0 -f hls -hls_time 2 -hls_playlist_type vod -hls_segment_type fmp4"
        options += f" -hls_segment_filename {directory}/%d.m4s"
        cluster.encode_noise(f"{directory}/unused.m3u8", duration_s, duration_s, options).unlink()
    package = cluster.directory / "package"
    if not IS_CONTROL:
        declare_duration(package / "init.mp4", 12)
    (package / "periods.mpd").write_text(
        '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT12S">'
        f"{PERIOD.format(start_s=0, number=0)}{PERIOD.format(start_s=6, number=3)}</MPD>"
    )
    parts = [list_segments("", range(3)), list_segments("clip/", [0]), list_segments("", range(3, 6))]
    (package / "midroll.m3u8").write_text(
        "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n"
        + "#EXT-X-DISCONTINUITY\n".join(parts)
        + "#EXT-X-ENDLIST\n"
    )
    refusals = []
    for file_name, duration_s in (("periods.mpd", 12), ("midroll.m3u8", 14)):
        is_saved, output = cluster.attempt_ingest(package / file_name)
        if not is_saved or abs(cluster.describe_title(Path(file_name).stem)["duration_s"] - duration_s) > 0.1:
            refusals.append(output)
    exit_with_result(not refusals, "both packages saved", refusals or "both saved")
