# K10: After a power loss that leaves one node dead, idle streams cannot resume

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** Resumes got 503 until the node returned.

**Cause.** With three copies, the dead node could have the only one that two old disks lack, so the others never caught
up.

**Fix.** Groups of five or more store four copies, and a node has caught up once it has copied from all peers but one. A
read still needs six of eight. Two old disks and a dead node now give the right position instead of an error.

**First attempt for groups of four.** Letting them catch up from all peers but one was undone after a model-run review: with two old disks,
a dead node, a fourth node that missed the write and a restarted owner, it turned an error into an older position.

**Fix for groups of three and four.** Such a node may omit one peer only with evidence from outside the group.
[Hints in etcd](streams-stale-disk-and-spare.md) have the writes that a node has missed. For those during an outage of the head-ends or etcd, each disk has
a counter that advances in step with a copy in etcd, and that the node clears after 2 s without it. A disk from before or during such an
outage does not match, so the error stays.

**What remains.** Two cases cannot be told from another that needs the opposite answer, since the surviving disks and etcd are equal:

| Run | Equals | Answer |
|---|---|---|
| The nodes run on for over 2 s without the head-ends or etcd, and then lose power with one dead | A disk that was copied during that outage, before a seek | `unavailable` |
| The old disks were copied within about 3 s of an outage's start, a seek during it misses one node, and another node dies | A power loss at the time of the copy | The older position |

The second was an error until a spare joined, and is the price of this fix. It needs a fault of every node, that outage and that
timing. `DurableHintTest.ExpectedFailure*` show both. The tests of `GroupOfThreeTest` and `GroupOfFourTest` that require an error are unchanged. Their
etcd has never accepted writes; with one that does, the group of four's has the timing of the second row.

**Cost.** A seek, an admission and a resume wait for four disks instead of three. A periodic report goes to four nodes
also during a fault.

**Test.** `tests/reproductions/known/power_loss_with_dead_node_blocks_resume.py` fails on 0.2.0 and passed with the fix.
So did `fixed/stale_nodes_answer_old_position.py`. Two tests of `stream_service_test.cc` wrote to three nodes as their
quorum; they now write to four and have one more faulty node.

**Follow-up.** A model-run review noted that the records of 0.2.0 have only three copies. The shorter catch-up now needs a
disk that has caught up under this version, which has every older record that it stored.
`StreamServiceTest.TwoDisksWithoutSpareCopiesWaitForTheThirdCopyOfAPosition` keeps the former test's case.

`known/dead_node_blocks_resume_in_group_of_three.py` failed before the fix for small groups and passes.

**Left at the upgrade.** If a node is dead at the first start of this version, the group behaves as 0.2.0 did until that node returns or is replaced
(`known/upgrade_with_dead_node_blocks_resume.py`). An attempt let a disk of 0.2.0 omit one peer if no peer's catch-up mark was over 10 minutes later. The script passed,
but it was undone after a model-run review: two disks from the last 10 minutes and a dead third node turned an error into an older position, in a group of any size.
Untried: answer only for streams without a reservation at the upgrade, whose records change only through a resume that goes to every node.
