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

## Faults that tests found

- A drain with one dead node never ended, because tombstones waited for that node. Its peers now pass them on.
- After a wipe, admission recovered its streams before the catalog could price them. The pins read zero, and a deleted
  title was removed under its viewer. Recovery now waits for the group's restore.
- During the restore, saved titles were reported as not found, which ends a stream for good. Nothing records how many
  groups are still to register, so absence is now `unavailable` until 8 s after the last merge.
- Another head-end admitted a viewer to a title just after its deletion was acknowledged. A poll every 200 ms had seemed
  harmless; a deletion or replacement now has the other head-ends refresh before it is acknowledged.
- A node's damage report counted only once it was in etcd, so a repair in between was skipped as already saved.
