"""HLS shows frames that an MP4's edit list removes in mid-film, and ingest does not warn.

The edit list removes 5.6 s to 9.6 s, and the last keyframe before 9.6 s is at 8 s.
Expected: HLS has only the frames that FFmpeg decodes from the source, or ingest refuses the file or warns.
--control: one edit covers the whole film.
"""
import struct

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, list_packets

EXPECTED = "hidden_frame_count=0 over HLS, a refusal or a warning"
EDITS_MS = [(0, 12000)] if IS_CONTROL else [(0, 5600), (9600, 2400)]  # (media start, duration)
TIMESCALE = 48000  # Of both tracks.


def rewrite_edit_lists(data):
    """Returns the boxes in `data` with EDITS_MS in each elst box."""
    output = b""
    while data:
        size, box_type = struct.unpack_from(">I4s", data)
        body, data = data[8:size], data[size:]
        if box_type in (b"moov", b"trak", b"edts"):
            body = rewrite_edit_lists(body)
        elif box_type == b"elst":
            [media_time] = struct.unpack_from(">i", body, 12)
            body = struct.pack(">II", 0, len(EDITS_MS))
            for start_ms, duration_ms in EDITS_MS:
                body += struct.pack(">IiI", duration_ms, media_time + start_ms * TIMESCALE // 1000, 1 << 16)
        output += struct.pack(">I4s", len(body) + 8, box_type) + body
    return output


with create_cluster() as cluster:
    film = encode_noise(cluster, "film.mp4", 12, options=f"-bf 0 -video_track_timescale {TIMESCALE}")
    film.write_bytes(rewrite_edit_lists(film.read_bytes()))
    source_hashes = {digest for _, digest in list_packets(film, "v:0")}
    check_setup(len(source_hashes) == (300 if IS_CONTROL else 200), f"the source shows {len(source_hashes)} frames")
    is_saved, output = cluster.attempt_ingest(film)
    if not is_saved or "warning" in output:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    packets = HlsTitle(cluster, "film").list_video_packets()
    check_setup(packets, "HLS has no decodable frame")
hidden_frame_count = sum(digest not in source_hashes for _, digest in packets)
exit_with_result(hidden_frame_count == 0, EXPECTED, f"hidden_frame_count={hidden_frame_count} of {len(packets)} frames")
