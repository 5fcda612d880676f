# Keeping the catalog in etcd and in every head-end

## Problem

Admission needs any of 100,000 titles without a round trip, etcd 3.4 can lose watch events, and a publish races with the
expiry of its attempt, with slot changes and with other head-ends.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| A key for each title, read on demand | etcd is on the admission path, and a cache needs invalidation |
| The same, polled with `min_mod_revision` | etcd scans every key for each poll |
| The same, with a change log | Two structures, trimming, and a reload for a reader that falls behind |
| **The key is the sequence number of the record's last change** | Writers are serialized on one key |

The table is its own log: one range read is the poll, the initial load and the check for a wipe. Because each transaction
is conditional on the state key, every edit is a pure function of the whole current catalog, and the races above need no
protocol. Transactions take up to 63 edits, and a random delay after each lets other head-ends commit.

## Measured with 100,000 titles

One host, two groups of three nodes, two head-ends, titles of 1 kB through the real ingest path, data on tmpfs. **The
32-core host had a load average of 120 to 175 from other work**, so the times are upper bounds.

| Operation | Figure |
|---|---|
| Ingest, 48 at a time, at idle priority | 603 s, no error |
| Admission, 500 sequential calls | median 3.6 ms, p99 11 ms |
| One page of 1,000 titles; `titles --json` | 49 ms; 8.8 s |
| Start of both head-ends to the first admission | 5.6, 5.9 and 5.8 s (the target is 5 s) |
| Head-end peak memory | 147 MiB |
| Restore after a wipe of etcd | 88 s, with 65 s of etcd CPU time |

## A faster start

A head-end read the records in pages of 2,000, one after the other. etcd 3.4 walks the whole remaining range for each page,
whatever the limit, and encodes a page as JSON on one core while the head-end waits. The reader now bisects the range of
sequence numbers after each page of 500, and has six reads in flight at one revision. Bisection needs no knowledge of
where the records are, and the numbers of a long-lived catalog are mostly unused.

`python3 -m tools.benchmark.catalog` on an idle 8-core machine: six groups of three nodes, tmpfs, and three head-ends that restart
together. A node then holds as many replicas as one of 48 nodes would. The old and the new reader ran alternately.

| Three runs each | 9,000 titles | 100,000 titles |
|---|---|---|
| Head-ends' start to the first admission, before | 1.1 s (one run) | 6.3, 5.7, 5.1 s |
| The same, now | 0.6, 1.1, 1.1 s | 2.2, 2.7, 2.2 s |
| A node's start until it is active | 0.4 to 0.9 s | 0.8 to 1.2 s |
| 500 sequential admissions: median, p99 | 7 to 8 ms, 13 to 15 ms | 3 to 4 ms, 6 to 8 ms |
| One page of 1,000 titles | 22 to 31 ms | 14 to 25 ms |
| `titles --json` | 0.6 to 0.7 s | 8.4 to 9.3 s |
| Largest head-end, largest node | 28 MiB, 19 MiB | 142 MiB, 48 MiB |

The runs with 9,000 titles came after the 10 ms batches of [resume-bursts.md](resume-bursts.md), which sequential
admissions exhaust; before that change they took 2.5 ms. What remains of a start is mostly JSON: etcd spends about 8
CPU-seconds for the three head-ends, and they spend 5. A third of the time of `titles --json` is page faults in the CLI,
which holds the whole list as JSON values.

The CLI now serializes one title at a time; `malloc` and `free` had been over a quarter of its profile. With 20,000 titles on shared
cores, in alternate runs, it took 0.74, 0.58 and 0.98 s and 89 MiB, against 1.32, 1.33 and 0.90 s and 144 MiB. The runs vary too much
to give a factor, and 100,000 titles were not measured again.

## Faults that tests found

- A drain with one dead node never ended, because tombstones waited for that node. Its peers now pass them on.
- After a wipe, admission recovered its streams before the catalog could price them. The pins read zero, and a deleted
  title was removed under its viewer. Recovery now waits for the group's restore.
- During the restore, saved titles were reported as not found, which ends a stream for good. Nothing records how many
  groups are still to register, so absence is now `unavailable` until 8 s after the last merge.
- Another head-end admitted a viewer to a title just after its deletion was acknowledged. A poll every 200 ms had seemed
  harmless; a deletion or replacement now has the other head-ends refresh before it is acknowledged.
- A node's damage report counted only once it was in etcd, so a repair in between was skipped as already saved.
