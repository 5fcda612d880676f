"""Reads the generator's lengths and checksums, which `stripecast-load checksums` writes."""

import mmap
import struct
from pathlib import Path

MAGIC = b"SCLIBRY1"
HEADER = struct.Struct("<8sQQ")  # Magic, unit duration in microseconds, title count.
UNIT_RANGE = struct.Struct("<QQ")  # Two neighbors in the table of each title's first record index.
UNIT_RECORD = struct.Struct("<IQ")  # Length, CRC-64.


class Library:
    def __init__(self, content: bytes | mmap.mmap) -> None:
        magic, unit_duration_us, title_count = HEADER.unpack_from(content)
        if magic != MAGIC:
            raise ValueError(f"the library file starts with {magic!r}, expected {MAGIC!r}")
        self.unit_duration_s: float = unit_duration_us / 1e6
        self._content = content
        self._records_offset: int = HEADER.size + 8 * (title_count + 1)

    def get_unit_count(self, title: int) -> int:
        first_record, end_record = self._get_record_range(title)
        return end_record - first_record

    def get_unit(self, title: int, unit: int) -> tuple[int, int] | None:
        """Returns the length and the checksum of `unit`, or None if `title` has no such unit."""
        first_record, end_record = self._get_record_range(title)
        if first_record + unit >= end_record:
            return None
        offset = self._records_offset + (first_record + unit) * UNIT_RECORD.size
        length, checksum = UNIT_RECORD.unpack_from(self._content, offset)
        return length, checksum

    def compute_total_length(self) -> int:
        return sum(length for length, _ in UNIT_RECORD.iter_unpack(self._content[self._records_offset :]))

    def _get_record_range(self, title: int) -> tuple[int, int]:
        first_record, end_record = UNIT_RANGE.unpack_from(self._content, HEADER.size + 8 * title)
        return first_record, end_record


def open_library(path: Path) -> Library:
    with path.open("rb") as library_file:
        return Library(mmap.mmap(library_file.fileno(), 0, access=mmap.ACCESS_READ))
