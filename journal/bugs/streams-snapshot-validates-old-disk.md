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

**Cost.** A node that stops over a second before the others, as in a staggered loss of power, cannot catch up while another is dead. Idle streams then wait for that node or a spare.

**Test.** `DurableHintTest.ABackupOfEtcdAndOfOneDiskUndoesNoSeek` fails for a group of three without the fix. It replaces the tester's script, whose delay of 2 s is too close to that limit for a loaded host.
