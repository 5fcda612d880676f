# hints-3: A restored snapshot of etcd makes a disk of the same backup count as current

**Found by** an independent model-run test of the disk versions, whose regression it is.

**Symptom.** In a group of three, one node was down since before a backup of etcd and of a second node. After a seek, the third died and the backup was restored.
The resume started at the old position, without an error.

**Cause.** The stopped node's version stayed valid in etcd, so both surviving disks matched the snapshot, as after a power loss.

**Fix.** The owner clears a slot's version once a write quorum of current nodes has run on without it for 1.25 s. That node then needs every peer, so it cannot confirm the
restored disk. A node that stops after the backup has a later version than the snapshot, which never counted as current.

**Rejected.** Deleting the versions in `catalog restore`: that command is optional, and the nodes may have caught up before it runs.

**What remains.** Two disks are a read quorum. If they and etcd come from one backup, they are those of a power loss at that time, and the resume still starts at the old position.
`DurableHintTest.ExpectedFailureABackupOfEtcdAndOfTwoDisksUndoesASeek` shows it.

**No fix is possible within the promises** for a cluster of one group; in a larger one, other groups or spares could witness the later write, which was not built. Preferring A below is a decision, and
an exception to the rule of answering `unavailable` where an answer may be wrong. Take run A: a group of three loses power at time T, and node 1 stays dead. Run B is the same until T, when etcd and the disks of nodes 0 and 2
are copied. A seek is then acknowledged, node 1 dies, and the copies are restored. Every surviving byte is equal in both runs, and so is the clock, since a loss of power can last
any time. A node therefore gives one answer in both. The position at T is required in A (K10) and wrong in B, and `unavailable` is allowed in B and breaks K10 in A. The same holds for
[disks from the start of an outage](streams-power-loss-with-dead-node.md), where refusing the seek instead would break playback with one dead node. Run A takes one ordinary fault and run B a
restore of most of a group beside a dead node, so A decides. Two narrower rules were considered:

| Rule | Why not |
|---|---|
| Answer `unavailable` only for streams that had a reservation at T | Those are the viewers that the loss of power interrupted, for whom K10 matters. And in run B, any stream can have been resumed after T |
| Store the log file's inode number and birth time in the log, so that a copy differs | It would detect a restore by `cp` or `rsync` into new files, but no snapshot of a volume or machine, and a moved data directory would count as old. It narrows the case without removing it, and was not built |

**Cost.** A node that stops over a second before the others, as in a staggered loss of power, cannot catch up while another is dead. Idle streams then wait for that node or a spare.

**Test.** `DurableHintTest.ABackupOfEtcdAndOfOneDiskUndoesNoSeek` fails for a group of three without the fix. It replaces the tester's script, whose delay of 2 s is too close to that limit for a loaded host.
