# K1: In a group of three, a dead node and an old disk undo a seek (fixed while the owner survives)

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** After an acknowledged seek from 51 s to 11 s, a resume started at 50 s without an error.

**Cause.** One node was down during the seek, so two disks had it. One of those was lost, and the other was replaced by
an older copy.

**Fix.** Hinted handoff. In groups of three and four, nodes send every changed record to the owner, which keeps it in
memory until all slots are up and have it. Seeks and the owner's own writes are sent before their sync, periodic reports
within 0.5 s. Nothing waits for the owner. A catch-up includes the hints, so the resume gets the right position. A node
that was only cut off now also gets what it missed, which nothing gave it before. A new owner gets the records that the
nodes have in memory.

**Rejected.**

| Option | Why |
|---|---|
| Each node's commit counter in etcd | It shows that a disk is old, but not which streams it lost: any stream may have been resumed meanwhile. The error would have to cover all 30 days of the group's positions for good, about 3.2 million at 750 viewers with 10-minute sessions, also when the third node has them all. It also needs a write to etcd before each seek's first frame, since the script's old disk lacks only that one commit |
| Hints in etcd | 750 viewers report every 2 s, which is about 75 kB/s or 6.5 GB of etcd history a day for each degraded group, in the store that holds the catalog. Seeks alone would fit, but leave every playing stream's position too old |
| A third copy in the group | It refuses seeks with one node down |

**What remains.** All three copies can be lost: the third node misses the write, one node dies, one gets an old disk, and
the owner restarts before the third node returns. That is four faults, as many as a group of eight needs. No complete fix
exists, because seeks must succeed with one node and all head-ends down. The seek is then on two disks only, and after
their loss every surviving byte is as in a run without the seek and with one dead node, where the resume must succeed.
Hints are also limited to 100,000 streams for a group, about 22 hours of those 750 viewers.

**Untried.** A model-run review objected that this remainder still guesses: the group answers `unavailable` until a spare
joins, and then gives the older position, although the spare adds no information. Its design is one marker in etcd for each
stream, or each slot, that has missed a write, which the owner deletes when the slot has caught up. That is one small write
for each stream and outage, not one for each report. A stream with a marker would then get an error unless a disk that
acknowledged it is known to be current. It would cover a restart of the owner, though not a write while the head-ends or
etcd are down. It is not shown to be impossible; there was no time for it.

**Cost.** Only in groups of three and four: two calls a second for each node, about 200 bytes for each report to the owner
and back to each node, up to two more syncs a second, and up to about 60 MB of the owner's memory for a degraded group
(all estimated). A catch-up waits up to 1 s for an owner that does not answer.

**Test.** `known/stale_disk_and_spare_undo_seek.py` failed before and passes with the right position, and
`hint_store_test.cc`. `known/stale_disk_after_power_loss_undoes_seek.py` shows the remainder.
