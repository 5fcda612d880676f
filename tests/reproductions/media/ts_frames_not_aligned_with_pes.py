"""H.264 in MPEG-TS is corrupt over HLS and DASH unless each PES packet holds exactly one frame and has a timestamp.

ISO/IEC 13818-1 allows the first three layouts, and FFmpeg decodes each file without a difference:
- "continued": a frame continues in a second PES packet without a timestamp, as when a muxer bounds the PES length.
- "unaligned": a PES packet starts with the last bytes of the previous frame.
- "sparse-timestamps": only every tenth PES packet has a timestamp, which is within the required interval of 0.7 s.
- "repeated-timestamp": a keyframe continues in a second PES packet with the same timestamp.
Expected: all 150 frames decode as in the source, or ingest refuses the file or warns.
--control: the PES packets are unchanged.
"""

from local_cluster import IS_CONTROL, check_setup, exit_with_result
from media_support import HlsTitle, create_cluster, encode_noise, list_packets, rewrite_video_pes

HEADER_WITHOUT_TIMESTAMP = b"\0\0\1\xe0\0\0\x80\0\0"


def split_frames(frames):
    return [[(header, payload[:-20]), (HEADER_WITHOUT_TIMESTAMP, payload[-20:])] for header, payload in frames]


def shift_boundaries(frames):
    packets = [(frames[0][0], frames[0][1])]
    for header, payload in frames[1:]:
        previous_header, previous_payload = packets.pop()
        packets += [(previous_header, previous_payload[:-20]), (header, previous_payload[-20:] + payload)]
    return [[packet] for packet in packets]


def remove_timestamps(frames):
    return [[(HEADER_WITHOUT_TIMESTAMP if index % 10 else header, data)] for index, (header, data) in enumerate(frames)]


def repeat_timestamps(frames):
    return [
        [(header, payload)] if index % 50 else [(header, payload[:-20]), (header, payload[-20:])]
        for index, (header, payload) in enumerate(frames)
    ]


def keep_packets(frames):
    return [[frame] for frame in frames]


TRANSFORMS = {
    "continued": split_frames,
    "unaligned": shift_boundaries,
    "sparse-timestamps": remove_timestamps,
    "repeated-timestamp": repeat_timestamps,
}
intact_counts = {}
with create_cluster() as cluster:
    source = encode_noise(cluster, "source.ts", 6, options="-bf 0")
    digests = [digest for _, digest in list_packets(source, "v:0")]
    for name, transform in TRANSFORMS.items():
        film = rewrite_video_pes(source, cluster.directory / f"{name}.ts", keep_packets if IS_CONTROL else transform)
        check_setup([digest for _, digest in list_packets(film, "v:0")] == digests, f"{name}.ts decodes differently")
        is_saved, output = cluster.attempt_ingest(film)
        check_setup(is_saved or not IS_CONTROL, output)
        if is_saved and "warning" not in output:
            intact_counts[name] = sum(digest in digests for _, digest in HlsTitle(cluster, name).list_video_packets())
exit_with_result(
    set(intact_counts.values()) <= {150},
    "150 intact frames, a refusal or a warning for each file",
    f"intact_counts={intact_counts} for those saved without a warning",
)
