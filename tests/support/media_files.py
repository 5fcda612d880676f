"""Generates source files in a cluster's directory."""

import hashlib
import struct
from pathlib import Path

from tests.support.programs import run_command

ENCODER_OPTIONS = "-c:v libx264 -preset veryfast -g 50 -sc_threshold 0 -pix_fmt yuv420p -c:a aac"
HLS_OPTIONS = "-f hls -hls_time 2 -hls_playlist_type vod"


def encode_constant_rate_film(cluster, file_name, duration_s, bitrate_mbit, gop_s):
    """Returns the path of a fragmented MP4 file whose GOPs have equal durations and nearly equal lengths."""
    rate = f"{bitrate_mbit}M"
    run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=size=160x90:rate=24:duration={duration_s} -c:v libx264 -preset ultrafast -threads 1"
        f" -g {round(24 * gop_s)} -sc_threshold 0 -pix_fmt yuv420p -b:v {rate} -maxrate {rate} -bufsize {rate}"
        f" -x264-params filler=1 -movflags +frag_keyframe+empty_moov+default_base_moof {file_name}",
    )
    return cluster.directory / file_name


def pad_fragments(path, lengths_by_index):
    """Enlarges fragments of a video-only file of encode_constant_rate_film with filler data in their last frame."""
    source, output, offset, index = path.read_bytes(), bytearray(), 0, 0
    while offset < len(source):
        length, box_type = struct.unpack_from(">I4s", source, offset)
        box = bytearray(source[offset : offset + length])
        offset += length
        if box_type == b"moof":
            [data_length] = struct.unpack_from(">I", source, offset)
            filler_length = lengths_by_index.get(index, 0) - length - data_length
            filler = b""
            if filler_length > 6:
                filler = struct.pack(">IB", filler_length - 4, 12) + b"\xff" * (filler_length - 6) + b"\x80"
            trun_offset = box.index(b"trun") - 4
            trun_length, _, flags = struct.unpack_from(">I4sI", box, trun_offset)
            size_offset = trun_offset + trun_length - 4 * (1 + bool(flags & 0x400) + bool(flags & 0x800))
            struct.pack_into(">I", box, size_offset, struct.unpack_from(">I", box, size_offset)[0] + len(filler))
            box += struct.pack(">I", data_length + len(filler)) + source[offset + 4 : offset + data_length] + filler
            offset += data_length
            index += 1
        if box_type != b"mfra":  # Its offsets would be outdated.
            output += box
    path.write_bytes(output)


def encode_noise(cluster, file_name, duration_s, seed=1, options=""):
    """Encodes H.264 at 25 frames/s and AAC at 48 kHz. Noise gives each packet a unique hash."""
    (cluster.directory / file_name).parent.mkdir(parents=True, exist_ok=True)
    run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=d={duration_s}:s=160x90,noise=alls=20:allf=t:all_seed={seed}"
        f" -f lavfi -i anoisesrc=d={duration_s}:r=48000:seed={seed} {ENCODER_OPTIONS} {options} {file_name}",
    )
    return cluster.directory / file_name


def rewrite_video_pes(source_path, output_path, transform):
    """Copies an MPEG-TS file from FFmpeg with other video PES packets.

    `transform` gets a list with (PES header, payload) of each frame, and returns a list of such pairs for each frame.
    """
    data, video_pid = source_path.read_bytes(), 0x100
    items, pes_packets = [], []  # An item is a packet of another PID, or an index in pes_packets.
    for offset in range(0, len(data), 188):
        packet = data[offset : offset + 188]
        if int.from_bytes(packet[1:3]) & 0x1FFF != video_pid:
            items.append(packet)
            continue
        if packet[1] & 0x40:
            items.append(len(pes_packets))
            pes_packets.append(b"")
        pes_packets[-1] += packet[5 + packet[4] if packet[3] & 0x20 else 4 :]
    frames = transform([(pes[: 9 + pes[8]], pes[9 + pes[8] :]) for pes in pes_packets])
    output, continuity_counter = bytearray(), 0
    for item in items:
        if isinstance(item, bytes):
            output += item
            continue
        for header, payload in frames[item]:
            pes = header + payload
            for offset in range(0, len(pes), 184):
                chunk = pes[offset : offset + 184]
                padding_size = 184 - len(chunk)
                flags = (0x30 if padding_size else 0x10) | continuity_counter % 16
                output += bytes([0x47, (0 if offset else 0x40) | video_pid >> 8, video_pid & 0xFF, flags])
                output += bytes([max(padding_size - 1, 0), 0]).ljust(184, b"\xff")[:padding_size] + chunk
                continuity_counter += 1
    output_path.write_bytes(output)
    return output_path


def compute_sha256(path):
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def generate_film(cluster, file_name, duration_s, bitrate_mbit, seed=1):
    path = cluster.directory / file_name
    run_command("scripts/generate-film", path, duration_s, bitrate_mbit, seed, "160x90")
    return path


def run_ffmpeg(cluster, arguments):
    """Runs FFmpeg in the cluster's directory with the space-separated `arguments`; returns its standard output."""
    return run_command("env", "--chdir", cluster.directory, "ffmpeg", "-v", "error", "-y", *arguments.split())


def encode_test_pattern(cluster, file_name, duration_s, options=""):
    """Encodes input 0 (25 frames/s) as H.264 and input 1 as AAC. `options` may add inputs and override codecs."""
    inputs = f"-f lavfi -i testsrc2=duration={duration_s}:size=320x180"
    inputs += f" -f lavfi -i sine=duration={duration_s}:sample_rate=48000"
    video_options = "" if "-c:v" in options else "-c:v libx264 -g 50 -sc_threshold 0"
    run_ffmpeg(cluster, f"{inputs} {options} {video_options} -c:a aac {file_name}")
    return cluster.directory / file_name
