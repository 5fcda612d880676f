"""Modifies a server's files without notifying it."""

import os
import random
import shutil
from contextlib import suppress
from pathlib import Path

from tools.scenario.server import Server

LAYER_FILE_PATTERN = "replicas/*.layer*[0-9]"


def get_snapshot_directory(server: Server) -> Path:
    return server.data_directory.with_suffix(".snapshot")


def save_snapshot(server: Server) -> None:
    shutil.copytree(server.data_directory, get_snapshot_directory(server))


def replace_disk(server: Server, disk: str) -> None:
    """`disk` is "empty", or "stale" for the content at save_snapshot, if that was called."""
    shutil.rmtree(server.data_directory)
    if disk == "stale" and get_snapshot_directory(server).exists():
        shutil.copytree(get_snapshot_directory(server), server.data_directory)
    else:
        server.data_directory.mkdir(mode=0o700)


def evict_page_cache(server: Server) -> None:
    for path in filter(Path.is_file, server.data_directory.rglob("*")):
        with suppress(FileNotFoundError), path.open("rb") as data_file:
            os.posix_fadvise(data_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def corrupt_units(server: Server, fraction: float, mean_unit_bytes: float, generator: random.Random) -> None:
    """Inverts one byte in `fraction` of the unit-sized ranges of the files that hold units and parity."""
    range_bytes = max(1, round(mean_unit_bytes))
    for path in sorted(server.data_directory.glob(LAYER_FILE_PATTERN)):
        with suppress(FileNotFoundError), path.open("r+b") as data_file:
            descriptor, size = data_file.fileno(), path.stat().st_size
            for start in range(0, size, range_bytes):
                if generator.random() < fraction:
                    offset = generator.randrange(start, min(start + range_bytes, size))
                    os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 0xFF]), offset)


def fail_layer_files(server: Server) -> None:
    """Makes every read and write of the stored units and parity fail, by replacing their files with directories."""
    for path in sorted(server.data_directory.glob(LAYER_FILE_PATTERN)):
        with suppress(FileNotFoundError, IsADirectoryError):
            os.truncate(path, 0)  # For descriptors that are already open.
            path.unlink()
            path.mkdir()
