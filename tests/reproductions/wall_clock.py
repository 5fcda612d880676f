"""Moves the wall clock of every process that starts after install_wall_clock(), as tests/support/wall_clock_offset.cc
does."""
import atexit
import os
import shutil
import struct
import tempfile
from pathlib import Path

from local_cluster import run_command

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* offset_s;
__attribute__((constructor)) static void MapOffset(void) {
  const int descriptor = open(OFFSET_PATH, O_RDONLY);
  offset_s = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME && offset_s) time->tv_sec += *offset_s;
  return result;
}
"""


def install_wall_clock():
    """Returns a function that sets the offset in seconds, for running processes too."""
    directory = Path(tempfile.mkdtemp(prefix="stripecast-clock-"))
    atexit.register(shutil.rmtree, directory)
    (directory / "clock.c").write_text(SOURCE)
    (directory / "offset").write_bytes(bytes(8))
    run_command(
        "cc",
        "-shared",
        "-fPIC",
        f'-DOFFSET_PATH="{directory}/offset"',
        "-o",
        directory / "clock.so",
        directory / "clock.c",
    )
    os.environ["LD_PRELOAD"] = str(directory / "clock.so")
    descriptor = os.open(directory / "offset", os.O_WRONLY)
    return lambda offset_s: os.pwrite(descriptor, struct.pack("q", offset_s), 0)
