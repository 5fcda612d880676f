"""An MP4 file has two AAC sample descriptions: 2 s of mono at 22.05 kHz, then 20 s of 5.1 at 48 kHz.

Expected (docs/media.md): the track has the format that lasts longest, or ingest refuses the file.
--control: the same packets are in MPEG-TS.
"""
import json
import struct

from local_cluster import IS_CONTROL, check_setup, exit_with_result, run_command
from media_support import ENCODER_OPTIONS, create_cluster

EXPECTED = "an export with 6 channels at 48000 Hz, or a refusal"


def create_box(box_type, body):
    return struct.pack(">I4s", len(body) + 8, box_type) + body


def read_audio_entry(content):
    offset = content.rindex(b"mp4a") - 4
    return content[offset:][: int.from_bytes(content[offset : offset + 4])]


def replace_audio_boxes(content, bodies, is_audio=False):
    output = b""
    while content:
        size, box_type = struct.unpack_from(">I4s", content)
        body, content = content[8:size], content[size:]
        if box_type in (b"moov", b"trak", b"mdia", b"minf", b"stbl"):
            body = replace_audio_boxes(body, bodies, b"mp4a" in body)
        output += create_box(box_type, bodies.get(box_type, body) if is_audio else body)
    return output


def probe_audio(path, entries):
    return json.loads(
        run_command("ffprobe", "-v", "error", "-select_streams", "a", "-show_entries", entries, "-of", "json", path)
    )


with create_cluster() as cluster:
    directory = cluster.directory
    for index, (duration_s, options) in enumerate([(2, "-ac 1 -ar 22050"), (20, "-af aformat=cl=5.1")]):
        inputs = f"-f lavfi -i testsrc2=d={duration_s}:s=160x90 -f lavfi -i anoisesrc=d={duration_s}:r=48000"
        cluster.run_ffmpeg(f"{inputs} {ENCODER_OPTIONS} {options} part-{index}.ts")
        cluster.run_ffmpeg(f"-i part-{index}.ts -c copy part-{index}.mp4")
    (directory / "parts.txt").write_text("file part-0.ts\nfile part-1.ts\n")
    cluster.run_ffmpeg("-f concat -i parts.txt -c copy film.ts")
    cluster.run_ffmpeg("-i film.ts -c copy film.mp4")
    offsets = [int(packet["pos"]) for packet in probe_audio(directory / "film.mp4", "packet=pos")["packets"]]
    intro_frame_count = len(probe_audio(directory / "part-0.mp4", "packet=pos")["packets"])
    entries = b"".join(read_audio_entry((directory / f"part-{index}.mp4").read_bytes()) for index in range(2))
    bodies = {
        b"stsd": struct.pack(">II", 0, 2) + entries,
        b"stsc": struct.pack(">8I", 0, 2, 1, 1, 1, intro_frame_count + 1, 1, 2),
        b"stco": struct.pack(f">{len(offsets) + 2}I", 0, len(offsets), *offsets),
    }
    (directory / "film.mp4").write_bytes(replace_audio_boxes((directory / "film.mp4").read_bytes(), bodies))
    source = directory / ("film.ts" if IS_CONTROL else "film.mp4")
    last_frame = probe_audio(source, "frame=channels")["frames"][-1]
    check_setup(last_frame["channels"] == 6, f"the source ends with {last_frame}")
    is_saved, output = cluster.attempt_ingest(source)
    if not is_saved:
        exit_with_result(not IS_CONTROL, EXPECTED, output)
    cluster.run_cli("export", "film", "-o", directory / "exported", check=True)
    channel_count = probe_audio(directory / "exported", "frame=channels")["frames"][-1]["channels"]
exit_with_result(channel_count == 6, EXPECTED, f"channel_count={channel_count} after: {output}")
