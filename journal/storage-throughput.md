# Rebuild, ingest and export throughput

The targets are an idle rebuild at 90% of the link, and ingest and export of a 3 GB film at 70% of their roofline.

The figures of the first two sections are from one 32-core host that was running unrelated builds and tests, at a load average of 30 to 220.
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

`tools/benchmark/measure-ingest`: 3.09 GB of MPEG-TS, eight nodes on one disk. Times are in seconds.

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

## Idle rebuild on an idle machine

An 8-core virtual machine ran nothing else. Its disk writes at least 1.1 GB/s, so the link is the limit: 2,375 Mbit/s of payload.
Variants alternated. These runs had `spare_delay_s = 1`:

| Titles at once | Hop order | Slice | Mbit/s | Relative CPU time of the servers |
|---|---|---|---|---|
| 6 | Rotating | 63 KiB | 2,275 / 2,313 / 2,291 | 1 |
| 16 | Rotating | 512 KiB | 2,330 / 2,306 / 2,336 | 1.04 |
| 16 | Fixed | 63 KiB | 2,300 / 2,303 / 2,351 | 0.95 |
| 16 | Fixed | 512 KiB | 2,313 / 2,284 / 2,336 | 0.91 |

- **Sixteen titles at once (kept).** A slot has 10 MB of each title, so six titles could not fill the window of 64 MiB, and they
  reached their syncs together. The unchanged scenario gave 2,051 / 2,162 / 2,195 before and 2,232 / 2,333 / 2,347 after; those
  builds also differ in unrelated changes to the transport. Three later runs gave 2,321 / 2,343 / 2,337, or 93% of the link.
- **The fixed order (commit f276970, reverted)** saves a little CPU time and no rebuild time. On 8 cores of a busy host it gave
  2,043 / 1,411 / 2,183 against 2,179 / 2,128 / 2,117. My explanation is that all work then queues at the first hop, so no later
  hop has a backlog with which to cover a delay before it.
- **tmpfs was slower than the disk**: 1,923 to 2,038 with either order. The spare spent 1.4 cores on zeroing new pages, because
  this hypervisor backs each page at its first touch.
- **Batches (kept).** One chain now computes the concatenation of up to 64 small pieces. With 200 titles of 600-byte units on
  100 Mbit/s links, that gave 84.8 / 83.0 / 84.5 against 30.7 / 33.1 / 34.3. With six titles at once and the fixed order, batches
  alone gave 84.9 / 84.8 / 82.1 against 32.2 / 29.9 / 28.8. Manifests share the spare's link, and are not counted as rebuilt bytes.

## Ingest and export on reserved cores

`tools/benchmark/measure-ingest` on 8 reserved cores; other work still shared the disk. Three alternating runs, in seconds. The
roofline of an ingest is the slower of the two probes of its run, and that of an export is 7/8 of the write probe.

| | MPEG-TS, before | MPEG-TS, after | MP4, after |
|---|---|---|---|
| SHA-256 | 3.8 / 3.3 / 3.1 | 4.0 / 3.6 / 3.0 | 3.7 / 3.2 / 2.8 |
| Direct write of 8/7 of the film | 5.1 / 2.6 / 4.4 | 3.6 / 3.8 / 3.6 | 3.4 / 2.9 / 4.8 |
| Ingest | 4.2 / 4.6 / 4.1 | 4.8 / 4.7 / 5.0 | 3.0 / 3.2 / 3.0 |
| Its worst share of the roofline | 70% | 73% | 98% |
| Export to a file | 3.3 / 3.4 / 3.2 | 2.8 / 3.0 / 3.1 | 3.0 / 2.7 / 2.7 |
| Its worst share of the roofline | 65% | 102% | 93% |
| Ingest of one file of 10 MB | 0.16 / 0.16 / 0.15 | 0.17 / 0.15 / 0.16 | |
| Ingest of 100 such files | 10.7 / 6.4 / 8.5 | 2.6 / 2.6 / 2.9 | |

The ingest of one film did not change between those columns; its difference is the host's noise.

| Export variant | On the host | On the 8-core machine |
|---|---|---|
| One `fsync` at the end | 3.6 / 3.7 / 3.8 | 14.5 / 14.8 / 17.0 |
| Start writeback after each write | 2.2 / 2.4 / 2.3 | 12.3 / 9.6 / 10.2 |
| and drop the written pages (chosen) | 2.8 / 2.7 / 2.6 | 2.2 / 2.1 / 2.3 |
| `dd`, direct | 4.0 / 3.0 / 3.6 | 1.6 / 1.2 / 1.9 |
| `dd`, buffered | | 15.2 / 10.9 / 10.9 |

- **Dropping pages** costs 0.3 s where new memory is cheap and saves 8 s where it is not. Against that machine's disk of over
  2 GB/s, six runs reached only 54 to 82%: the writing thread is busy with the page cache. `O_DIRECT` from a staging buffer
  should do better there, and worse on the host, where a direct write is slower than this export. It was not built.
- **A directory** is now ingested four titles at once, because a small title spends half of its time waiting.
- **Demuxing on a second thread (not kept).** Reading MPEG-TS is the slowest stage. Overlapping its demuxing with the next read
  gave 3.9 / 3.8 / 4.2 against 4.1 / 4.2 / 5.2 on the host, and 3.1 / 5.7 / 4.8 against 3.2 / 5.6 / 5.0 on the other machine,
  where SHA-256 took 3.2 / 3.3 / 3.6. It cost about 15% more CPU time, which a directory's ingest would lose.
- **The window** went from 64 to 40 MiB afterwards, which took the MP4 film's peak memory from 218 to 157 MiB. The timing of
  those runs is void, because another job used the cores.

## The kernel time of a scenario's ingest

I suspected page faults from buffer churn. In a profile of 150 titles on 48 nodes (11.7 s on 8 cores), page faults were 1% of
all samples. Zeroing new page-cache pages inside the nodes' `pwrite` was 41%. Dropping those pages would only move that cost to
the first playback, and one host serves its peak only from memory, so ingest keeps them.
