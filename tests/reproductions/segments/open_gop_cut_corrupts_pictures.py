"""An MP4 edit list cuts H.264 with open GOPs. FFmpeg shows every frame of the file correctly.

Expected: the title has each of those pictures. --control: the GOPs are closed.
"""
import struct

from local_cluster import IS_CONTROL, exit_with_result
from media_support import HlsTitle, create_cluster, list_packets

EDITS_MS = [(0, 3000), (9000, 4000), (18600, 5000)]


def write_edit_list(content):
    output = b""
    while content:
        size, box_type = struct.unpack_from(">I4s", content)
        body, content = content[8:size], content[size:]
        if box_type in (b"moov", b"trak", b"edts"):
            body = write_edit_list(body)
        elif box_type == b"elst":
            [origin] = struct.unpack_from(">i", body, 12)
            entries = [struct.pack(">IiI", duration, origin + 90 * start, 1 << 16) for start, duration in EDITS_MS]
            body = struct.pack(">II", 0, len(entries)) + b"".join(entries)
        output += struct.pack(">I4s", len(body) + 8, box_type) + body
    return output


with create_cluster() as cluster:
    cluster.run_ffmpeg(
        "-f lavfi -i testsrc2=d=30:s=160x90 -c:v libx264 -g 50 -video_track_timescale 90000"
        f" -x264-params open-gop={int(not IS_CONTROL)}:b-adapt=0 film.mp4"
    )
    path = cluster.directory / "film.mp4"
    encoded_digests = {digest for _, digest in list_packets(path, "v:0")}
    path.write_bytes(write_edit_list(path.read_bytes()))
    cluster.ingest_title("film", path)
    shown_digests = {digest for _, digest in list_packets(path, "v:0")} & encoded_digests
    served_digests = {digest for _, digest in HlsTitle(cluster, "film").list_video_packets()}
missing_count = len(shown_digests - served_digests)
exit_with_result(missing_count == 0, f"all {len(shown_digests)} pictures", f"missing_count={missing_count}")
