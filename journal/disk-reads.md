# Disk reads: inline, workers or io_uring

A node reads about 1 MB, checksums it and sends it from the loop's thread. The read must never wait for the device on that
thread, and a busy node must be able to use several cores. The method is that of [network-io.md](network-io.md): cached
data, 1 Gbit/s a process, variants run at the same time, three runs.

| Read | Sender CPU ms for each Gbit |
|---|---|
| Always on a worker thread | 115, 139, 135 |
| `preadv2(RWF_NOWAIT)` on the loop's thread, else a worker (chosen) | 95, 111, 115 |
| In the probe's own loops: `pread` with epoll | 82, 104, 101 |
| In the probe's own loops: io_uring | 86, 99, 98 |

Reading inline saves 14 to 20%: two context switches, and the bytes stay in the cache of the core that sends them.
io_uring copies cached data in the submitting thread too, so it gains nothing over that, and it would leave every CRC on
the loop's thread.

- Inline reads get at most a quarter of the loop's time. The rest go to up to 16 workers. One process sent 10.1 Gbit/s on an
  unshaped link.
- Workers start on demand and exit after 2 s, because a host may run 1,000 nodes.
- Reads, writes of 256 KiB or more, and everything else have separate pools, so the position log's append and sync never
  queue behind media.
- Not measured separately: checksumming each 256 KiB as it is copied, `POSIX_FADV_RANDOM`, and starting writeback after
  each large write.
