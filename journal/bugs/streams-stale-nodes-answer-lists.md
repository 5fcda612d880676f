# L17: Nodes that have not caught up answer account lists and link checks

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** A list undid a seek, and a revoked link played.

**Cause.** `HandleFind` ignored whether the node had caught up.

**Fix.** Its answer says so, and only a current read quorum counts.

**Cost.** In a cluster whose only groups have three nodes, links get 503 after a power loss until the dead node
returns or is replaced.

**Test.** `tests/reproductions/leads/account_list_answers_from_stale_nodes.py` fails on 0.2.0 and passed with the fix.
Also `AccountInGroupsOfThreeTest.ARevocationOnNodesThatHaveNotCaughtUpTakesEffectAndFails`, which passed with the fix
and were not run on 0.2.0's logic.

**Follow-up.** The first fix also stopped every link in a group of four beside one dead node, which a model-run review
found. Such a group answers for links again, as in 0.2.0; it is wrong only if two more of its four disks have lost the
revocation. `AccountInGroupsOfFourTest.LinksWorkAfterAPowerLossWithOneNodeDead` shows it.
