"""CEA-608 captions in H.264 SEI are not declared in the manifests (RFC 8216 4.3.4.1; SCTE 214-1).

Expected: the HLS and DASH manifests each declare a caption track or a subtitle track.
"""
import re

from local_cluster import LocalCluster, Playback, check_setup, exit_with_result

PATTERNS = {"master.m3u8": b"TYPE=(CLOSED-CAPTIONS|SUBTITLES)", "manifest.mpd": b'cea-608|contentType="text"'}
START_CODE = b"\0\0\0\1"


def insert_captions(elementary_stream):
    """Returns the H.264 `elementary_stream` with an SEI message before each slice; the caption is "HELLO!"."""
    byte_pairs = iter([b"\x14\x20", b"\x14\x70", b"HE", b"LL", b"O!", b"\x14\x2f"] + [b"\0\0"] * 60 + [b"\x14\x2c"])
    output = bytearray()
    for nal_unit in re.split(b"\0?\0\0\1", elementary_stream)[1:]:
        if nal_unit[0] & 31 in (1, 5):
            with_parity = bytes(value | (0 if value.bit_count() % 2 else 128) for value in next(byte_pairs, b"\0\0"))
            output += START_CODE + b"\x06\x04\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc" + with_parity + b"\xff\x80"
        output += START_CODE + nal_unit
    return output


with LocalCluster("--group-size", 3, "--spares", 0) as cluster:
    video = cluster.run_ffmpeg(
        "-f lavfi -i testsrc2=duration=6:rate=30:size=320x180 -c:v libx264 -g 60 -bf 0 -f h264 -"
    )
    (cluster.directory / "film.h264").write_bytes(insert_captions(video))
    cluster.run_ffmpeg("-r 30 -i film.h264 -c copy film.mp4")
    captions = cluster.run_ffmpeg("-f lavfi -i movie=film.mp4[out+subcc] -map 0:s -f srt -")
    check_setup(b"HELLO" in captions, "film.mp4 has no captions")
    cluster.ingest_title("film", cluster.directory / "film.mp4")
    playback = Playback(cluster, "film")
    is_declared = {
        uri: bool(re.search(pattern, playback.fetch_required_file(uri))) for uri, pattern in PATTERNS.items()
    }
exit_with_result(all(is_declared.values()), "a caption track in each manifest", f"is_declared={is_declared}")
