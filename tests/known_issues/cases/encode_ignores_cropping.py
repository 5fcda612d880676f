"""`ingest --encode` ignores Matroska's PixelCrop but applies its display size, which silently stretches the picture.

Promise: docs/encoding.md gives square pixels; docs/media.md warns about PixelCrop, which ingest does without
--encode.
Trigger: 320x240 frames with PixelCropTop=30, PixelCropBottom=30 and the display aspect ratio 16:9.
Expected: the white square is square and the cropped rows are absent, or ingest warns. --control: the frames are
320x180 and have no cropping.
"""


from tests.known_issues.support.local_cluster import IS_CONTROL, check_setup, exit_with_result
from tests.known_issues.support.media_support import HlsTitle, create_cluster


def read_luma_rows(cluster, path, time_s):
    """Returns the luma rows of the frame at `time_s`, scaled to square pixels."""
    image = cluster.run_ffmpeg(f"-i {path.name} -ss {time_s} -vf scale=iw*sar:ih -frames:v 1 -c:v pgm -f image2pipe -")
    _, size, _, pixels = image.split(b"\n", 3)
    width = int(size.split()[0])
    return [pixels[offset : offset + width] for offset in range(0, len(pixels), width)]


def measure_square_aspect(rows):
    """Returns the width of the white area at the center of `rows` divided by its height."""
    width = sum(value > 200 for value in rows[len(rows) // 2])
    height = sum(row[len(row) // 2] > 200 for row in rows)
    check_setup(width and height, f"the white area has width={width} and height={height}")
    return round(width / height, 2)


def add_pixel_crop(path, row_count):
    """Replaces the Colour element with PixelCropTop, PixelCropBottom and a Void element of the same total size."""
    content = path.read_bytes()
    offset = content.index(b"\x55\xb0", content.index(b"V_MPEG4/ISO/AVC"))
    size = 3 + (content[offset + 2] & 0x7F)
    elements = bytes([0x54, 0xBB, 0x81, row_count, 0x54, 0xAA, 0x81, row_count, 0xEC, 0x80 + size - 10])
    path.write_bytes(content[:offset] + elements.ljust(size, b"\0") + content[offset + size :])


with create_cluster() as cluster:
    border = "" if IS_CONTROL else ",pad=320:240:0:30:gray"
    cluster.run_ffmpeg(f"-f lavfi -i color=white:d=2:s=80x80,pad=320:180:-1:-1{border} -c:v libx264 video.mp4")
    cluster.run_ffmpeg(
        "-i video.mp4 -c copy -aspect 16:9 -color_range tv -colorspace smpte170m -write_crc32 0 film.mkv"
    )
    if not IS_CONTROL:
        add_pixel_crop(cluster.directory / "film.mkv", 30)
    is_saved, output = cluster.attempt_ingest(cluster.directory / "film.mkv", "--encode")
    check_setup(is_saved, output)
    title = HlsTitle(cluster, "film")
    rows = read_luma_rows(cluster, title.download_track(title.playback.list_variants()[0]), 1)
aspect, border_row_count = measure_square_aspect(rows), sum(row[0] > 64 for row in rows)
exit_with_result(
    (abs(aspect - 1) < 0.05 and border_row_count == 0) or "warning" in output,
    "width/height=1 and border_row_count=0, or a warning",
    f"width/height={aspect} and border_row_count={border_row_count} {output!r}",
)
