# catalog 13: A draining group with two dead nodes stops the moves between healthy groups

**Found by** an independent model-run test of the catalog.

**Symptom.** Another group's drain stopped after one batch.

**Cause.** Moves from the unreadable group were planned and counted against the target in every round, and then
discarded.

**Fix.** The planner takes no copy from an unreadable group.

**Cost.** None.

**Test.** `tests/reproductions/catalog/unavailable_group_blocks_other_moves.py` fails on 0.2.0 and passed with the fix.
