# Keeping memory, descriptors and disk use flat

## Problem

A 30-minute soak of `small_soak_base.json` had no stall, but grew. About 500 viewers with sessions of a minute start 16,000
streams in that time. Sampling each process and each kind of file found four causes.

| Growth | Cause | Change |
|---|---|---|
| The largest node, 21 to 31 MiB | An ended stream's record stayed in memory for one to two hours, and a pointer to another group for a day | Both leave within 74 s |
| Node disks, +113 MiB | Each of the two log files is at least four times the size of the records in memory | The same change |
| etcd's memory | Each head-end writes two heartbeats a second, and etcd keeps 100,000 Raft entries | `--snapshot-count 1000` |
| etcd's database, +0.9 MiB a member | Five to ten minutes of history; none was compacted unless a head-end ran for ten minutes | A head-end compacts to a revision one minute after it has seen it |

Replica files rise and fall by about 10%, as mirrors follow demand within their budget.

## Where ended streams go

| Option | Estimate |
|---|---|
| A short residency with the 4,096 buckets | One bucket rewrite for each stream: 200 KB, 3.3 times a second, at full size. Blocks of 4 KiB would add 14 MiB to each node within the soak |
| Appends to the buckets | A sync for each stream, and a torn append looks like corruption |
| Serialized records in memory | A quarter of the memory, but it still follows ended streams, and the log is as large as before |
| 16 recent files between the log and the buckets | One rewrite of a recent file every 4 s, and from the second hour one of a bucket and a second one of the recent file. Chosen; the others were not built |

- A record in memory may now be older than one on disk, after a delayed write or an import from a stale peer. Every read must
  therefore consult the recent file. A Bloom filter of 128 KiB avoids that for nearly all active streams.
- A catch-up after a restart copies 30 minutes of records. They go straight to the recent files, or the log would grow again.
- A stream with an idempotency key may be reached through a pointer, which is now on disk while it plays. Queued reads of one
  file therefore share a result. When 1,000 viewers, 900 of one title, reconnected at once, the p99 start wait was 2.76, 3.55 and
  3.36 s before all these changes, and 3.47, 2.92 and 3.48 s after, side by side on shared cores. The longest wait for a
  head-end rose from 0.23, 0.56 and 0.30 s to 0.40, 0.79 and 0.45 s.
- One viewer stalled in the first of those later runs, with links saturated. With 14 such bursts in a run, the earlier build
  stalled 2 and 8 viewers and the later one none, so the stall does not come from this change. Its cause was not found.
- A revoked record still stays in memory for an hour, because a fence on disk takes effect only after a read.
- A first version never erased a record that had expired before it left memory. A unit test found that.

A simulator run is too short to archive much. Besides 600 ordinary seeds, 2,000 ran on a build that visited a file every 30 ms
and archived ended streams at once. None failed.

## etcd

etcd 3.4.23 on tmpfs, written to as fast as possible, with a compaction every 360 writes:

| Experiment | Result |
|---|---|
| One member, default snapshot count, 150-byte values | 37 MiB resident after 11,000 writes, 93 after 99,000 (4.6 h of three head-ends), 46 after the snapshot |
| The same with 1,000 | 36 or 37 MiB throughout 110,000 writes |
| The same with 20 KB values, 700 MB in all | The write-ahead log stops at 367 MiB; it starts at 123 |
| Three members | Anonymous memory rises from 15 to 35 MiB over 7,200 writes (20 minutes) and is the same at 21,600. The collector's goal is 39 to 42 MiB from the start |
| Three members, `GOGC=25` | From 13 to 20 MiB. Not adopted: it would spend CPU time on large catalogs to save 15 MiB |

The first guess, that the snapshot count would make resident memory flat within a soak, was wrong. After each restart, a
member slowly touches the heap that Go has already allowed it.

## Judging a run

The largest process's memory is a high-water mark, which a failover or rebuild raises in steps. A head-end keeps hundreds of
idle HTTP connections for up to a minute after a burst. A first estimator, the median slope, gave 1.6 MiB and 24 descriptors on a run
without a leak; lower quartiles gave 0.6 and 14. That run also exceeded two guessed bounds, 10 descriptors and 100 bytes for each stream.
The bounds were set from it, before the last two runs below. A node's descriptors are counted without its viewers', whose number varied
by 14%. etcd is judged by its live heap.

| Growth from 600 to 1,800 s | Before, seed 1 | Seed 1 | Seed 2 | Bound |
|---|---|---|---|---|
| Node memory, MiB | 12.4 | 0.0 | 0.6 | 3 |
| Head-end memory, MiB | -0.6 | -1.8 | 1.4 | 2 |
| etcd's live heap, MiB | Not sampled | -2.5 | 0.9 | 2 |
| etcd's resident memory, MiB | -4.8 | -7.8 | 9.0 | None |
| Descriptors: node, head-end, etcd | Not sampled, -28, -4 | -16, -8, -2 | 0, 34, 0 | 10, 40, 5 |
| Node disks without replicas and archives, MiB | About 75 | 0.2 | 0.0 | 1 |
| etcd disks, MiB | 0.0 | 0.05 | 0.2 | 1 |
| Archive bytes for each stream and node | | 103 | 102 | 120 |
| Replica files over title bytes, at the end | | 1.42 | 1.42 | 1.5 |

The estimator doubles a single step, as in the 12.4. Over the whole runs, the largest node went from 20.9 to 22.8 MiB and from
22.1 to 23.4. The position logs stayed at 8.5 MiB in total. Neither run had a stall, and the least slack was 1.20 and 1.06 s.

## Open

An admission with an idempotency key, even a refused one, looks its id up on every node. Once buckets exist, that decodes a
whole bucket, as it did before these changes. No run was long enough to measure it with 30 days of records.

## 0.2

Two soaks with TLS and one seed exceeded the bound on a node's memory, with 3.8 and 3.2 MiB. Resident memory cannot tell a leak from a new peak, because nodes
keep what they free. The second run therefore preloaded a library that logged `mallinfo2` every 10 s.

| The 150 s from | 150 s | 450 s | 750 s | 1,050 s | 1,350 s | 1,650 s |
|---|---|---|---|---|---|---|
| Median live heap of the nodes, MiB | 4.98 | 5.36 | 5.01 | 5.06 | 5.21 | 5.07 |
| Largest, MiB | 8.0 | 8.4 | 8.0 | 9.4 | 8.1 | 8.4 |

That shows no leak of that size, so I attribute the steps to new peaks. The soak restarts nodes; in the seven serving ones that ran for 25 minutes or more, the median changed by -0.3 to 0.8 MiB
after their first five minutes. The second run also gave 4.4 MiB for the head-ends, whose memory went from 25 MiB through a dip of 22 at 600 s back to 25. The bounds are unchanged, and missed.
