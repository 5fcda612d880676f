# K14: A damaged `identity.json` kept a node from starting

**Found by.** A limit that the journal had recorded; a model-run test reproduced it.

**Symptom.** One flipped bit stopped the node until an operator removed the file. One inside `node_id` silently made it
another node.

**Cause.** The file had no checksum and no second copy.

**Fix.** It has both, which a start adds to older disks. If both copies are damaged, the disk might belong to another
cluster, and is still refused.

**Cost.** One new file and one new member, which 0.2.0 ignores.

**Tests.** `tests/reproductions/known/damaged_identity_blocks_node_start.py` fails on 0.2.0 and passed with the fix.
`IdentityTest.SurvivesAFlippedBitAnywhereInEitherFile` is new. `test_each_metadata_file_is_damaged_on_another_node`
asserted the refusal, and now requires the start.
