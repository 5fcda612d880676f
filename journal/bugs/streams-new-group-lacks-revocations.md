# K18: A revoked URL works while every older group is unavailable

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** The manual stated it as a limit.

**Cause.** A group lacked the revocations from before its formation, and the first answer decided.

**Fix.** A new group's owner copies all revocations from a group that has them, and then stores an import mark
(`GroupRevocations`). Only the lowest group, or one with its mark, answers a check. The copy starts after a majority of
every group lists the new one, so a concurrent revocation is either copied or fails on the unknown group. Groups of
0.2.0 copy at their first start.

**Cost.** An owner keeps its group's revocations in memory, about 60 bytes each. Checks fail with 503 while no complete
group is available.

**Test.** `tests/reproductions/history/revoked_link_works_with_two_nodes_down.py` fails on 0.2.0 and passed with the
fix. Also `AccountTest.ANewGroupAnswersOnlyAfterItHasCopiedTheEarlierRevocations`, which passed with the fix and were
not run on 0.2.0's logic.
