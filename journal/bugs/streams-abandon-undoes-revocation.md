# streams 12: Abandoning a group undoes a revocation, and resumes too late

**Found by** an independent model-run test of streams and accounts.

**Symptom.** A revoked playback got segments, and resumed at 50 s instead of 10 s.

**Cause.** The home group's pointer served as the record.

**Fix.** Records that are written outside the stream's group have `is_pointer`. A pointer to an abandoned group is no
position, so the stream gets 404. Revocations of accounts and links cover pointers too.

**Cost.** 2 bytes in such a record. The pointers that 0.2.0 wrote have no mark.

**Test.** `tests/reproductions/streams/abandon_undoes_account_revocation.py` fails on 0.2.0 and passed with the fix.
Also `StreamServiceTest.APointerToAnAbandonedGroupIsNoPosition`, which passed with the fix and were not run on 0.2.0's
logic.
