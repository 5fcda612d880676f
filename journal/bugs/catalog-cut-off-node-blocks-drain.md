# catalog 9: A drain never ends while one node is cut off from the head-end

**Found by** an independent model-run test of the catalog.

**Symptom.** The `DELETED` records stayed, so the group was never empty.

**Cause.** Only suspected slots were excused from getting a tombstone.

**Fix.** Unreachable slots are excused too, once a write quorum has the tombstone. They get it from their peers.

**Cost.** None.

**Test.** `tests/reproductions/catalog/cut_off_node_blocks_drain.py` fails on 0.2.0 and passed with the fix.
