# hints-3: A restored snapshot of etcd makes a disk of the same backup count as current

**Found by** an independent model-run test of the disk versions, whose regression it is.

**Symptom.** In a group of three, one node was down since before a backup of etcd and of a second node. After a seek, the third died and the backup was restored.
The resume started at the old position, without an error.

**Cause.** The stopped node's version stayed valid in etcd, so both surviving disks matched the snapshot, as after a power loss.

**Fix.** The owner clears a slot's version once a write quorum of current nodes has run on without it for 1.25 s. That node then needs every peer, so it cannot confirm the
restored disk. A node that stops after the backup has a later version than the snapshot, which never counted as current.

**Rejected.** Deleting the versions in `catalog restore`: that command is optional, and the nodes may have caught up before it runs.

**What remains.** Two disks are a read quorum. If they and etcd come from one backup, they are those of a power loss at that time, and the resume still starts at the old position.
`DurableHintTest.ExpectedFailureSnapshotsOfEtcdAndOfTwoVolumesUndoASeek` shows it.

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

## S1: restored files (0.4)

**Symptom.** All servers but a dead node were restored from one backup. A resume started at 50 s after an acknowledged seek to 11 s, also in a group of eight. 0.2.0 answered 503.

**Wrong guess above.** "Every surviving byte is equal" holds for the files' contents, but not for their metadata, and backups of files are the common kind.

**Fix.** Each frame of the log has a hash of both log files' inode numbers and birth times, and its own write time. A log whose files differ, or whose `ctime` is over 1 s later
than its last frame, counts as restored. That state is in the catch-up mark, so it survives a second restart. Such a node omits a peer only if its current sources intersect
every write quorum: five of eight, so two restored disks beside a dead node still give the right position. The same rule covers the second trigger, a disk of a group of
three that was copied at the start of an outage of the head-ends.

| Option | Result |
|---|---|
| Inode number alone | ext4 gives a new file the number that `rm` has just freed |
| Inode number and birth time | Misses `cp` over the existing files and `rsync --inplace`, so the `ctime` rule was added |
| `ctime` alone | Misses a copy that was made within 1 s of the last commit and later renamed into place |
| An unchanging file whose `ctime` the log stores | Needs no clock, but `rsync` skips a file that has not changed |
| A restored node always needs every peer | Two restored disks beside a dead node would block resumes that 0.3.0 answered correctly |

**Cost.** Two `statx` calls at a start, and 16 bytes in each frame. A false alarm makes one catch-up wait for more peers, which shows only beside a dead node. Its causes are a moved directory, `chown`, a
last write that was delayed by over 1 s or torn after an idle second, and a file server with another clock.

**Tests.** `DurableHintTest.ABackup*GivesAnError`, `RestoredDiskTest`, `RestoreDetectionTest` and `tests/integration/streams/test_restored_disks.py`. The last fails on 0.3.0.

**Reverted volumes.** A snapshot of a volume or a machine keeps the metadata too. So does returning to the original directory after running on a copy. Each node therefore announces the version of each synced
commit to its peers, which log it (`LogWitness`). One peer that ran on and was not reverted exposes the rest. That at first cost one small message to each peer for each commit, until [the heartbeats carried it](../start-cost.md#the-second-round), and at most one more commit every 0.4 s on a
node that is otherwise idle. `StreamServiceTest.PeersDetectThreeVolumesThatWereRevertedBesideADeadNode` shows it.

The new messages shifted the simulator's random sequence, and `PathPacingTest.TightDownlinksWithShortQueuesCostFewRetransmissions` then failed with 1.206 sent bytes for each byte of media, against a limit of 1.18. Over
80 sequences it failed 8 times with the announcements and twice without; over the last 64, which were drawn to test that difference, 3 and 2 times, with means of 1.136 and 1.134. Each viewer that retransmits much adds 0.04,
so one run says little. The test now takes the mean of seeds 1 to 8, with the lower limit of 1.16, and still allows no stall in any.

**Not built.** If every running node of a group is reverted, or was down, only a witness outside the group is left. Groups of three and four have etcd. For the others, and if etcd is reverted too, etcd or the other groups
could keep a version. A catch-up would then have to wait for a head-end, and the catalog's stamp would have to change every few seconds, during which no head-end can claim a group without etcd.

**What no design can fix** is a revert of every server that runs. Take run A, in which
all servers lose power at time T and node X stays dead. In run B, all volumes are snapshotted at T, a seek is acknowledged, X dies, and all other servers are reverted. What any surviving
program can read is equal in both runs, the clock included, since an outage can last any time. The promise requires the position of T in A, and forbids it in B. In a group of three,
B needs only one reverted volume if the head-ends and the third node stop at T: the seek must succeed on the two others, and nothing else runs that could witness it. Only state outside the reverted machines could tell the runs
apart, such as a hardware counter or the viewer. A resume has only the stream id.

## An independent test of S1

A model-run test restored 1 to 7 data directories beside a dead node, in groups of 3, 4 and 8, after a seek and the revocation of a URL. It found four wrong answers.

| Trigger | Effect | Fix |
|---|---|---|
| All running nodes of a group of four or eight are restored | Positions got 503, but the revoked URL opened, and `accounts export-revocations` wrote an empty list | Revocations were read from nodes that had not caught up, on the premise of at most one old disk. A restored node now says so, and a read quorum must answer without such nodes |
| All disks of the lowest group are restored, and the head-ends restart | The revoked URL opened for good, although the other group had its revocation | Each new owner stores the revocations that only the next readable group has. An owner that ran on has them in memory |
| A backup from before the upgrade is copied over the existing files | The old position: a log of 0.3.0 was judged only by its birth time | It is also restored if it changed more than one mark interval after its mark |
| A spare is running | After 15 s it replaces the dead node, and the 503 becomes the old position and an open URL. In a group of eight, the node's return changed nothing | The slot gets no spare; see below |

The first fix failed at first in a group of four whose backup preceded the end of its first catch-up: only a log that had caught up was checked. Now every log of 0.4 is.
That fix costs a cluster of one group its URLs after a copy of its directories beside a dead node, until that node returns or is replaced. The second leaves the URL open from the
group's return until that copy, and repairs two adjacent restored groups only after a further change of owner. Reading two groups for each URL was rejected, because a slow group would delay the starts in others.
The third misses a backup of 0.3.0 that is restored in place within five minutes of its mark; comparing `ctime` with `mtime` would narrow that further.

**The spare.** A right answer comes before availability, so the owner withholds the replacement, and leaves it to `nodes replace --force`. The titles have no redundancy until the operator acts, also after a false alarm.
A node reports `has_restored_log` until it has caught up. A slot is kept if another node reports that, and the restored slots, the faulty slots and this one are a write quorum.

| Option | Outcome |
|---|---|
| Wait while any node reports a restored log | Rejected: one or two restored disks of eight can lose nothing, and their catch-up would delay the spare |
| Count only the restored nodes that run | Rejected: five nodes of eight suffice for a suspicion, and the third restored one may start after the assignment. Faulty slots count too |
| Record the restore in etcd | Rejected: etcd may be restored too. The flag is on the node's disk, and arrives in the report that has the node's suspicion, so no order of starts separates them |
| Let the node's own empty disk, or a former holder, take the slot | Rejected: either gives the old answer as silently as a spare |

A group of nine or more can have a majority of intact nodes while a whole write quorum is down and, unknown to anyone, restored. That equals a crash of four nodes, which at first got a spare.
Now no slot is reassigned automatically while a write quorum is down. Nothing is lost by that: more slots are missing than there are parities, so the spare could rebuild nothing.

**A revert that loses under 0.2 s** is not announced to any peer, and so not detected. By itself it loses nothing, because the node copies from all peers but one at each start. A position is lost only if three of its four disks are reverted that way and
the fourth is dead (`UnannouncedCommitTest`). The seven disks then equal those of a seek that only the dead node received. Announcing a commit before its acknowledgement would close that, by making every write quorum larger; it would add a round trip
and about 150 messages to each start (journal/start-cost.md) against snapshots that three servers take in the last 0.2 s before they stop together. Not built.

**Tests.** `tests/integration/accounts/test_restored_revocations.py`, `SparePolicyTest`, and `RestoreDetectionTest.DetectsALogWithoutAnIdentityThatWasOverwrittenInPlace`.

## An independent check of the impossibility argument

**It holds if every running server is reverted,** etcd and all groups included. No outside evidence separates runs A and B:

| Evidence | Why it fails |
|---|---|
| The boot id | It is new in both runs. A snapshot with memory keeps it, and then equals a pause |
| The clock, or a lease | A loss of power can last as long as run B |
| The returning node | It shows the revert only afterwards. Waiting for it is the `unavailable` that run A forbids |
| The viewer | A resume needs only the stream id, which is issued before T |

**It does not cover the revert of one group** of five or more while etcd, a spare or another group runs on. Those can witness a log's version as its peers do, as "Not built" concedes. Its
costs are those of a witness that a catch-up must wait for. One that is asked with a short timeout needs no change of the stamp, and fails only if it is down too. That part of the known issue can be fixed.

## Second reading for 0.4.0

A model-run reviewer who had written none of the above read the arguments and their tests, and asked whether a right answer is impossible or only not built. An explicit error counts as right, unless a promise forbids it.

| Case | Verdict |
|---|---|
| Every running server is reverted, etcd included, beside a dead node | **Impossible.** Runs A and B leave the same state. `unavailable` would be right in B, but would break the resume after a loss of power with one dead node |
| A group of three or four is reverted to the start of an outage of its owner, and nothing outside the group was reachable during the seek | **Impossible,** for the same reason: that seek must succeed without a witness |
| One group is reverted while etcd with a head-end, a spare or another group ran on and could be reached | **Only not built,** for a group of five or more. Any of them could keep the logs' versions, and turn the old position into an error. That includes the 30 s that a playing stream loses in a larger cluster: a shard's copy does not prove a revert, but a log's version would. `DurableHintTest` has only groups of three and four, so it does not show this case |
| Three nodes of eight are reverted by under 0.2 s, and a fourth is dead | **Only not built.** The disks are indistinguishable only because the seek is acknowledged before its announcement. The opposite order was rejected for its cost, not for a promise |

So the first known issue is unavoidable only in part, and the one with 0.2 s is avoidable. Both need several volumes to be reverted beside a dead node.
