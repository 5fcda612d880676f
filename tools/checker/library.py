"""Reads the generator's lengths and checksums, which `stripecast-load checksums` writes."""

import mmap
import struct
from pathlib import Path

MAGIC = b"SCLIBRY2"
HEADER = struct.Struct("<8sQQQQ")  # Magic, unit duration in microseconds, counts of titles, renditions, audio tracks.
UNIT_RANGE = struct.Struct("<QQ")  # Two neighbors in the table of each title's first unit index.
UNIT_RECORD = struct.Struct("<IQ")  # Length, checksum.


class Library:
    """A title's tracks are its renditions from the highest down, and then its audio tracks."""

    def __init__(self, content: bytes | mmap.mmap) -> None:
        magic, unit_duration_us, title_count, rendition_count, audio_track_count = HEADER.unpack_from(content)
        if magic != MAGIC:
            raise ValueError(f"the library file starts with {magic!r}, expected {MAGIC!r}")
        self.unit_duration_s: float = unit_duration_us / 1e6
        self.renditions = range(rendition_count)
        self.audio_tracks = range(rendition_count, rendition_count + audio_track_count)
        self._content = content
        self._records_offset: int = HEADER.size + 8 * (title_count + 1)

    def get_unit_count(self, title: int) -> int:
        first_unit, end_unit = self._get_unit_range(title)
        return end_unit - first_unit

    def get_unit(self, title: int, unit: int, track: int) -> tuple[int, int]:
        """Returns the length and the checksum of `unit`, or (0, -1) if `title` has no such unit or track."""
        first_unit, end_unit = self._get_unit_range(title)
        track_count = self.audio_tracks.stop
        if first_unit + unit >= end_unit or track >= track_count:
            return 0, -1
        offset = self._records_offset + ((first_unit + unit) * track_count + track) * UNIT_RECORD.size
        length, checksum = UNIT_RECORD.unpack_from(self._content, offset)
        return length, checksum

    def compute_total_length(self) -> int:
        return sum(length for length, _ in UNIT_RECORD.iter_unpack(self._content[self._records_offset :]))

    def _get_unit_range(self, title: int) -> tuple[int, int]:
        first_unit, end_unit = UNIT_RANGE.unpack_from(self._content, HEADER.size + 8 * title)
        return first_unit, end_unit


def open_library(path: Path) -> Library:
    with path.open("rb") as library_file:
        return Library(mmap.mmap(library_file.fileno(), 0, access=mmap.ACCESS_READ))
