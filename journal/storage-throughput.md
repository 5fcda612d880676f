# Rebuild, ingest and export throughput

The targets are an idle rebuild at 90% of the link, and ingest and export of a 3 GB film at 70% of their roofline.

Every figure here is from one 32-core host that was running unrelated builds and tests, at a load average of 30 to 220.
They are lower bounds, and only runs that were made at the same time can be compared.

## Idle rebuild

`scenarios/idle_rebuild.json`, with fewer titles where the link or the disk was changed. Rates are in Mbit/s.

| Link, storage, load average | 100 ms window | 400 ms window | 400 ms and a fixed hop order |
|---|---|---|---|
| 500, tmpfs, 160; the three at the same time | 445 (89%) | 462 (92%) | 465 (93%) |
| 500, disk, 220 | | 246 | 262 |
| 2,500, disk, 40 | 1,326 | | |
| 2,500, disk, 155 | | 735 | 853 |
| 2,500, tmpfs, 180 | | 463 | 521 |
| 2,500, disk, 120 | | 1,483 | 1,716 |

- **The window.** At 500 Mbit/s, 100 ms is six pieces for seven hops and a disk. 400 ms gained 4% and is the default.
- **A wrong guess: incast.** The hop order rotates, so several survivors can send to one node at once, and I expected drops
  at its shaper. Sorting the hops by slot gives each link one sender. With the 100 ms window at 2,500 Mbit/s that gave
  1,110 and 1,273 against 1,283. It was 6 to 16% ahead in the four contended pairs above, but equal where the link was
  the limit, so it was not adopted. Try it again on an idle host.
- **A byte loop.** A profile put 10% of the nodes' CPU in `XorBytes` itself, outside ISA-L. In libstdc++ 12,
  `std::ranges::copy` from constant bytes does not become `memmove`; the object files had no such symbol. `std::copy` does.
  The first column predates that change.
- **The limit at 2,500 Mbit/s.** In the profiled run no node's loop used more than 0.3 of a core, and the connection that I
  inspected had retransmitted 9 of 280,000 segments. That points to waiting for the host's CPUs, but 90% was not shown at this rate.
- **Small pieces.** With 600-byte pieces on 100 Mbit/s links, one run gave 7.8 Mbit/s, about 1,600 pieces a second. Each piece
  is its own chain of 14 messages and 7 reads. One chain for a range of stripes would remove that cost; it was not built.

## Ingest and export

`tools/bench/measure-ingest`: 3.09 GB of MPEG-TS, eight nodes on one disk. Times are in seconds.

| Load average | SHA-256 | Write 8/7 of it | Ingest | Peak memory, MiB | Export to a file | Export to /dev/null |
|---|---|---|---|---|---|---|
| 90 to 170 | 3.4 | 7.0 | 8.4 | 169 | 5.1 | 2.1 |
| 90 to 170 | 3.5 | 9.0 | 8.6 | 141 | 4.3 | 1.8 |
| 130 | 4.3 | 5.8 | 13.0 | 206 | 7.3 | 3.5 |
| 130 | 5.1 | 5.1 | 12.1 | 146 | 6.9 | 2.7 |
| 65 to 110 | 3.3 | 6.5 | 5.1 | 140 | 4.5 | 1.4 |
| 65 to 110 | 3.8 | 5.0 | 4.6 | 171 | 3.0 | 1.5 |

Against the slower of the two probes, ingest reached 83, 105, 44, 42, 128 and 108%. Against 7/8 of the write probe, export to a file
reached 120, 185, 69, 64, 127 and 148%. The write probe itself ranged from 2.9 to 9.0 s, so these ratios do not settle the target.

CPU time is steadier. For 516 MB the client spent 0.47 s in SHA-256, 0.57 s on the loop, mostly in socket writes, and 0.97 s
in the remaining worker time: reading and splitting, checksums and parity. The stages run concurrently, so on an idle host
the reading stage or the loop is the likely limit, not SHA-256.

Through the scenario runner, 150 titles (about 11 GB) were ingested in 15.6 s, and 200 titles of 3,000 small units in 8.2 s.
