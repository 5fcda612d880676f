# L8: An owner that reaches five of eight nodes keeps its group

**Found by** a model-run follow-up of other tests' leads.

**Symptom.** Resumes got 503 beside a head-end that reached all nodes.

**Cause.** Ownership needed a majority, but reads need six nodes.

**Fix.** An owner reports a group as unreachable, and another takes it, by the read quorum, unless the group has too few
working nodes for one.

**Cost.** None.

**Test.** `tests/reproductions/leads/owner_with_five_nodes_keeps_group.py` fails on 0.2.0 and passed with the fix.
