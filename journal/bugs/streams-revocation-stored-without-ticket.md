# history 11: A revocation after a power loss has no effect, and disables later ones

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** The revocation got 200 and its URLs worked, also after recovery and a second revocation.

**Cause.** A node that had not caught up answered with a placeholder that had only the id. The owner merged the
revocation into it, the placeholder won the tie, and searches by account or link never matched the stored record.

**Fix.** A placeholder only marks a read as stale and is never merged. The owner stores a revocation without reading
first, and a copy with an account or link wins a tie. Readers look a revocation up by its derived id, so the records
that 0.2.0 stored without those fields take effect at the upgrade, with no repetition.

**Cost.** None.

**Test.** `tests/reproductions/history/revocation_after_power_loss_has_no_effect.py` fails on 0.2.0 and passed with the
fix. A cluster in which 0.2.0's programs had triggered the bug was restarted with the fix: both links changed from 200
to 403, and a link signed after the revocation kept working until the next one. Also
`AccountTest.ARevocationThatWasStoredWithOnlyItsIdIsInEffect`, which passed with the fix and were not run on 0.2.0's
logic.
