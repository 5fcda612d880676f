"""Moves the wall clocks of daemons."""

import atexit
import os
import shutil
import struct
import tempfile
from pathlib import Path

from tests.support.isolation import require_private_namespaces
from tests.support.programs import compile_preload_library, run_command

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


def start_with_clock_offset(cluster, offset_s, *names):
    """Starts the stopped processes `names` with wall clocks that are `offset_s` ahead."""
    (output_directory := cluster.directory / f"clock-offset-{offset_s}").mkdir(exist_ok=True)
    library = output_directory / "wall_clock_offset.so"
    if not library.exists():  # A running process may have mapped it.
        compile_preload_library("wall_clock_offset.cc", output_directory, f"-DOFFSET_S={offset_s}")
    cluster.start_processes(*names, prefix=["env", f"LD_PRELOAD={library}"])


def install_wall_clock():
    """Returns a function that sets the offset in seconds, for running processes too."""
    require_private_namespaces()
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
