"""`ingest --encode` reads the IPT base layer of Dolby Vision profile 5 as BT.709 YCbCr, and prints no warning.

Promise: docs/encoding.md gives BT.709, and maps PQ to standard range. Profile 5 has no compatible base layer, so a
decoder that ignores its RPUs shows green and purple pictures.
Trigger: 10-bit HEVC without color tags has a dvcC box with profile 5 and compatibility id 0. The file has no RPUs,
so no correct conversion exists.
Expected: ingest refuses the master, or warns, with a message that names Dolby Vision. --control: the file has no
dvcC box, and must be saved.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result, run_command
from tests.known_issues.support.media_support import create_cluster


def add_configuration_box(path, profile):
    """Appends a dvcC box to the sample entry. The moov box must follow the mdat box."""
    level, has_rpu_and_base_layer = 3, 0b101
    record = bytes([1, 0]) + (profile << 9 | level << 3 | has_rpu_and_base_layer).to_bytes(2) + bytes(20)
    box = (8 + len(record)).to_bytes(4) + b"dvcC" + record
    content = bytearray(path.read_bytes())
    type_offset = content.rindex(b"hvcC")
    end_offset = type_offset - 4 + int.from_bytes(content[type_offset - 4 : type_offset])
    for parent_type in (b"moov", b"trak", b"mdia", b"minf", b"stbl", b"stsd", b"hvc1"):
        offset = content.rindex(parent_type, 0, type_offset) - 4
        content[offset : offset + 4] = (int.from_bytes(content[offset : offset + 4]) + len(box)).to_bytes(4)
    path.write_bytes(content[:end_offset] + box + content[end_offset:])


with create_cluster() as cluster:
    options = "-c:v libx265 -x265-params log-level=none -pix_fmt yuv420p10le -color_range pc -tag:v hvc1"
    cluster.run_ffmpeg(f"-f lavfi -i testsrc2=d=2:s=320x180 {options} film.mp4")
    path = cluster.directory / "film.mp4"
    if not IS_CONTROL:
        add_configuration_box(path, 5)
        check_setup(b"dv_profile=5" in run_command("ffprobe", "-show_streams", path), "FFmpeg finds no profile 5")
    is_saved, output = cluster.attempt_ingest(path, "--encode")
if IS_CONTROL:
    exit_with_result(is_saved, "a saved title", repr(output))
exit_with_result("dolby vision" in output.lower(), "a refusal or a warning that names Dolby Vision", repr(output))
