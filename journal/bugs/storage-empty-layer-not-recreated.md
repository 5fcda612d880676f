# rebuild-5: The repair of a lost directory omitted empty layer files

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** After a later restart beside a dead node, the group was unavailable and got no spare.

**Cause.** No piece's repair created such a file, and its rebuild waited for every peer.

**Fix.** A missing empty file counts as damage, the scrub recreates it, and its rebuild needs no peer.

**Cost.** None.

**Tests.** The tester's script `empty_layer_is_not_recreated.py` failed before and passed with the fix.
`stripecast-simulate --disks` now compares empty files too.
