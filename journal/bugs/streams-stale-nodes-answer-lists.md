# L17: Nodes that have not caught up answer account lists and link checks

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** A list undid a seek, and a revoked link played.

**Cause.** `HandleFind` ignored whether the node had caught up.

**Fix.** Its answer says so, and only a current read quorum counts.

**Cost.** In a cluster whose only groups have three or four nodes, links get 503 after a power loss until the dead node
returns or is replaced.

**Test.** `tests/reproductions/leads/account_list_answers_from_stale_nodes.py` fails on 0.2.0 and passed with the fix.
Also `AccountInGroupsOfThreeTest.ARevocationOnNodesThatHaveNotCaughtUpTakesEffectAndFails`, which passed with the fix
and were not run on 0.2.0's logic.
