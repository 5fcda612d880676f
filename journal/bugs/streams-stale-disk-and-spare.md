# K1: In a group of three, a dead node and an old disk undo a seek (fixed unless the head-ends or etcd are down too)

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** After an acknowledged seek from 51 s to 11 s, a resume started at 50 s without an error.

**Cause.** One node was down during the seek, so two disks had it. One of those was lost, and the other was replaced by
an older copy.

**Fix.** Hinted handoff. In groups of three and four, nodes send every changed record to the owner, which keeps it in
memory until all slots are up and have it. Seeks and the owner's own writes are sent before their sync, periodic reports
within 0.5 s. Nothing waits for the owner. A catch-up includes the hints, so the resume gets the right position. A node
that was only cut off now also gets what it missed, which nothing gave it before. A new owner gets the records that the
nodes have in memory.

**Rejected at first.** The second fix below uses hints in etcd, and [K10's](streams-power-loss-with-dead-node.md) a counter for each disk.

| Option | Why |
|---|---|
| Each node's commit counter in etcd | It shows that a disk is old, but not which streams it lost: any stream may have been resumed meanwhile. The error would have to cover all 30 days of the group's positions for good, about 3.2 million at 750 viewers with 10-minute sessions, also when the third node has them all. It also needs a write to etcd before each seek's first frame, since the script's old disk lacks only that one commit |
| Hints in etcd | 750 viewers report every 2 s, which is about 75 kB/s or 6.5 GB of etcd history a day for each degraded group, in the store that holds the catalog. Seeks alone would fit, but leave every playing stream's position too old |
| A third copy in the group | It refuses seeks with one node down |

**Second fix: hints in etcd.** The first left the case in which the owner restarts before the third node returns. The owner now
writes a hint to etcd unless every node has sent it, so a healthy group writes none. A node acknowledges a seek when it has
synced it and the owner has answered, for which it waits at most 0.25 s. The volume that had ruled this out was overestimated:
head-ends compact etcd's history, and a group writes at most 1,000 hints a second. A marker without the record was rejected, because it
cannot tell an old disk from a current one, so the stream would fail for good in both cases.

Two leads of a model-run review had the same effect and are fixed with it:

- A new owner got only the records in the nodes' memory, so the hint of a stream that had ended a minute earlier was lost. A record now
  stays in a node's log until its hint is in etcd or on every node.
- A failed fetch of the hints counted as a completed catch-up. A node now waits for the owner.

**What remains.** A write while the head-ends or etcd are down has no durable hint, and seeks must succeed then with one node down.
If one of its two disks dies and the other is replaced by an older copy, no surviving record shows which stream has changed. The
group answers `unavailable` until a spare replaces the dead node (for the exception, see [K10](streams-power-loss-with-dead-node.md)), and
then gives the older position. Untried: no resume is possible while all head-ends are down, so only the streams with a reservation can have changed
then, and only those would have to fail after the spare joins. With only etcd down, any stream can have.
Hints are also limited to 100,000 streams for a group, about 22 hours of those 750 viewers.

**Cost.** Only in groups of three and four: two calls a second for each node, about 200 bytes for each report to the owner
and back to each node, up to two more syncs a second, and up to about 60 MB of the owner's memory for a degraded group
(all estimated). A catch-up waits for the owner. A durable write takes a round trip to the owner, and with a node down, 20 ms and a write to
etcd. etcd gets two small writes a second for each group, and up to about 25 MB of hints for a degraded one. It thus sees account names.

**Test.** `known/stale_disk_and_spare_undo_seek.py` failed before and passes with the right position, and
`hint_store_test.cc`. So does
`known/stale_disk_after_power_loss_undoes_seek.py`. `DurableHintTest.ExpectedFailureVolumeSnapshotsFromTheStartOfAnOutageOfTheOwnerUndoASeek` shows the remainder; restored files are
[detected since 0.4](streams-snapshot-validates-old-disk.md#s1-restored-files-04).
