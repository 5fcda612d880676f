# K10: After a power loss that leaves one node dead, idle streams cannot resume

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** Resumes got 503 until the node returned.

**Cause.** With three copies, the dead node could have the only one that two old disks lack, so the others never caught
up.

**Fix.** Groups of five or more store four copies, and a node has caught up once it has copied from all peers but one. A
read still needs six of eight. Two old disks and a dead node now give the right position instead of an error.

**Groups of four stay open.** Letting them catch up from all peers but one fixed the resume, and was undone after a
model-run review: with two old disks, a dead node, a fourth node that missed the write and a restarted owner, it turned an
error into an older position. `GroupOfFourTest` now requires that error.

**Groups of three stay open.** `leads/account_list_answers_from_stale_nodes.py` requires an error or the right position
after a power loss with one node dead, one that missed a seek, and an old disk from just before that seek. If the third
node stops when that copy of the disk is taken, the two survivors are byte for byte those of a plain power loss at that
moment. Only a record outside the group, written before the seek's acknowledgement, could separate the two runs, and seeks
must succeed while head-ends and etcd are down. Either answer is therefore wrong in one run, and `unavailable` is the safe
one. `known/dead_node_blocks_resume_in_group_of_three.py` keeps K50's assertion as an expected failure.

**Untried.** The markers in etcd that [K1's file](streams-stale-disk-and-spare.md) describes would let both sizes resume
every stream that has none. They would be wrong only for writes during an outage of the head-ends or etcd.

**Cost.** A seek, an admission and a resume wait for four disks instead of three. A periodic report goes to four nodes
also during a fault.

**Test.** `tests/reproductions/known/power_loss_with_dead_node_blocks_resume.py` fails on 0.2.0 and passed with the fix.
So did `fixed/stale_nodes_answer_old_position.py`. Two tests of `stream_service_test.cc` wrote to three nodes as their
quorum; they now write to four and have one more faulty node.

**Follow-up.** A model-run review noted that the records of 0.2.0 have only three copies. The shorter catch-up now needs a
disk that has caught up under this version, which has every older record that it stored.
`StreamServiceTest.TwoDisksWithoutSpareCopiesWaitForTheThirdCopyOfAPosition` keeps the former test's case.

**Left at the upgrade.** If a node is dead at the first start of this version, the group behaves as 0.2.0 did until that
node returns or is replaced. Its records have three copies, and 0.2.0 promised an error if two of them are on old disks
and the third is down. `known/upgrade_with_dead_node_blocks_resume.py` shows it.
