# catalog 14: A group receives titles after `groups drain --wait` has said that it is empty

**Found by** an independent model-run test of the catalog.

**Symptom.** `groups remove` then failed.

**Cause.** Other head-ends placed replicas by a view up to 0.5 s old.

**Fix.** The transaction that adds a replica is conditional on the group's drain flag, through a new fence key.

**Cost.** One more key for each group, written at the first takeover after the upgrade.

**Test.** `tests/reproductions/catalog/drained_group_receives_ingests.py` fails on 0.2.0 and passed with the fix.
`DrainFenceTest` forces the order.
