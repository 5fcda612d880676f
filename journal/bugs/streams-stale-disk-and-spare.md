# K1: In a group of three, a dead node and an old disk undo a seek (open)

**Found by** a model-run review of the journal and the manual, and then reproduced:
`tests/reproductions/known/stale_disk_and_spare_undo_seek.py`.

**Cause.** One node was down during the seek, so two disks had it. One of those is lost, and the other is replaced by an
older copy. No copy of the seek exists.

**Why no fix was found.** The surviving disks are the same, byte for byte, as in a run without the seek, in which the
resume must succeed at the old position: that run has one failed node and no old disk. An error would need a record of
the seek elsewhere. A third copy in the group would refuse seeks with one node down, and one on a head-end or in etcd
would make seeks depend on them. Both break continuity. A copy in another group helps only clusters that have one.

**What was fixed.** Groups of five or more now store four copies (K10).
