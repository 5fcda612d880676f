# K9: `groups rebalance --wait` reports "balanced" without the group that was just added

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** 6 and 0 replicas.

**Cause.** A 2 s delay stood for the planner's knowledge of the new group.

**Fix.** A rebalance ends only while the planner's view has every group of the catalog's directory, which lists a group
before its formation is acknowledged.

**Cost.** None.

**Test.** `tests/reproductions/known/late_group_read_ends_rebalance.py` fails on 0.2.0 and passed with the fix.
