"""Reads of one sector of one node take 15 s, as on a disk that retries. That node also stores the following unit.

A preloaded library delays the node's reads of that sector. The title has 4 Mbit/s, and the viewers' downlinks have
13 to 18 Mbit/s.
Expected: no viewer stalls, because the unit can be reconstructed.
--control: the slow sector is in a unit whose successor is on another node.
"""
import os
import re
import time

from delivery_support import TimedPlayer, ViewerNetwork, encode_constant_rate_film, summarize_stalls
from local_cluster import IS_CONTROL, LocalCluster, enter_private_namespaces, exit_with_result, log_message, run_command

DOWNLINKS_MBIT = [float(rate) for rate in os.environ.get("DOWNLINKS_MBIT", "13 14 14.5 15 15.5 16 17 18").split()]
LIBRARY_SOURCE = """
#include <errno.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
static int covers_slow_sector(off_t offset, size_t length) { return offset <= SECTOR && SECTOR < offset + length; }
ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if (covers_slow_sector(offset, vectors->iov_len)) return errno = EAGAIN, -1;  // Not in the page cache.
  return syscall(SYS_preadv2, descriptor, vectors, count, offset, 0, flags);
}
ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  if (covers_slow_sector(offset, length)) sleep(15);
  return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""


def locate_units(cluster, film):
    """Returns (node name, offset in its data file) for each unit, which is one fragment of `film`."""
    contents = {
        name: max((cluster.directory / "data" / name).rglob("*"), key=lambda path: path.stat().st_size).read_bytes()
        for name in cluster.list_group_nodes(0)
    }
    offsets = {
        match.group(): (name, match.start())
        for name, content in contents.items()
        for match in re.finditer(rb"moof.{2000}", content, re.DOTALL)
    }
    return [offsets[match.group()] for match in re.finditer(rb"moof.{2000}", film.read_bytes(), re.DOTALL)]


enter_private_namespaces()
network = ViewerNetwork()
with LocalCluster("--gateways", 0, "--spares", 0, "--group-size", 4) as cluster:
    film = encode_constant_rate_film(cluster, "film.mp4", 300, 4, gop_s=2)
    cluster.ingest_title("film", film)
    locations = locate_units(cluster, film)
    unit = next(index for index in range(8, 140) if (locations[index][0] == locations[index + 1][0]) != IS_CONTROL)
    node, offset = locations[unit]
    source_path, library_path = cluster.directory / "slow_sector.c", cluster.directory / "slow_sector.so"
    source_path.write_text(LIBRARY_SOURCE)
    run_command("cc", "-shared", "-fPIC", f"-DSECTOR={offset + 500_000}", source_path, "-o", library_path)
    cluster.kill_processes(node)
    os.environ["LD_PRELOAD"] = str(library_path)
    cluster.start_processes(node)
    del os.environ["LD_PRELOAD"]
    time.sleep(3)
    cluster.wait_for_redundancy(1)
    players = [
        TimedPlayer(cluster, "film", "--from", 2 * (unit - 7), group_id=network.add_path(rate))
        for rate in DOWNLINKS_MBIT
    ]
    time.sleep(35)
    log_message({rate: player.list_stall_durations() for rate, player in zip(DOWNLINKS_MBIT, players)})
    failed_count, summary = summarize_stalls(players)
exit_with_result(failed_count == 0, f"no stall with a slow sector in unit {unit}", summary)
