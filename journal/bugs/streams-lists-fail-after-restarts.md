# K21: Revocations and position lists fail until restarted nodes have read their files

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** The manual stated it as a limit.

**Cause.** One request had to read every file that was not indexed yet, within 2 s.

**Fix.** A revocation no longer needs the archive. A list reads it in pages that each have their own timeout, and each
page extends the index.

**Cost.** The first list after a restart takes as long as reading the archive once.

**Test.** `tests/reproductions/streams/account_with_long_history_cannot_be_revoked.py` fails on 0.2.0 and passed with
the fix. Its first list runs on nodes that have just started with 0.9 GB of positions. Also
`PositionStoreTest.ASearchOfManyFilesTakesSeveralPagesAndMissesNothing`, which passed with the fix and were not run on
0.2.0's logic.
