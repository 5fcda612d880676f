# K10: After a power loss that leaves one node dead, idle streams cannot resume

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** Resumes got 503 until the node returned.

**Cause.** With three copies, the dead node could have the only one that two old disks lack, so the others never caught
up.

**Fix.** Groups of five or more store four copies, and a node has caught up once it has copied from all peers but one. A
read still needs six of eight. Two old disks and a dead node now give the right position instead of an error.

**Rejected or left.** Groups of three and four have no node for another copy. With one node dead, an old disk there
cannot be told from a current one, so they still answer `unavailable`.

**Cost.** A seek, an admission and a resume wait for four disks instead of three. A periodic report goes to four nodes
also during a fault.

**Test.** `tests/reproductions/known/power_loss_with_dead_node_blocks_resume.py` fails on 0.2.0 and passed with the fix.
So did `fixed/stale_nodes_answer_old_position.py`. Two tests of `stream_service_test.cc` wrote to three nodes as their
quorum; they now write to four and have one more faulty node.

**Follow-up.** A model-run review noted that the records of 0.2.0 have only three copies. The shorter catch-up now needs a
disk that has caught up under this version, which has every older record that it stored.
`StreamServiceTest.TwoDisksWithoutSpareCopiesWaitForTheThirdCopyOfAPosition` keeps the former test's case.
