# streams 11: A stream cannot be found after its home group is abandoned

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Lookup and revocation got 404 while it played in a healthy group.

**Cause.** Only the lost pointer led to it.

**Fix.** An owner that has no record for the id of a removed home group searches every group, and follows what it finds.

**Rejected or left.** A repeated idempotency key does not search, because every keyed admission of such a title would
then need every group. It starts the stream anew.

**Cost.** A 404 for such an id needs every group.

**Test.** `tests/reproductions/streams/abandon_affects_streams_of_other_groups.py` fails on 0.2.0 and passed with the
fix. Also `StreamServiceTest.AStreamOutlivesItsAbandonedHomeGroup`, which passed with the fix and were not run on
0.2.0's logic.
