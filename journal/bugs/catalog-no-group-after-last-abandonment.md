# catalog 2 (operations 13): After the only group is abandoned, a restarted head-end never forms a group

**Found by** an independent model-run test of the catalog.

**Symptom.** `groups add` failed for good with "the catalog is being compared with the nodes".

**Cause.** Only the holder of a slot could confirm the stamp.

**Fix.** Without a group, the spares are the witnesses: three must have accepted the stamp, and the registration window
must have passed, so that nodes with a later stamp have been heard.

**Cost.** Up to 8 s after the head-end's start, in that state only.

**Test.** `tests/reproductions/catalog/abandon_of_last_group_blocks_groups_add.py`,
`tests/reproductions/operations/no_group_forms_after_abandon.py` fail on 0.2.0 and passed with the fix.
