# streams 10: An account with many earlier streams can never be revoked

**Found by** an independent model-run test of streams and accounts.

**Symptom.** Every call timed out, and the viewer played on.

**Cause.** A revocation found streams only by one archive search with a fixed timeout, which decoded every record of
each matching file.

**Fix.** A stream counts as revoked wherever its link's or account's revocation record covers it. Every group's owner
has those records in memory and applies them to each lookup, admission, resume and renewal, before and again after its
write. A revocation therefore ends only the active streams, from the nodes' memory. Searches are paged, at most 32 files
for each request, and decode only matching records.

**Cost.** The response omits stopped streams if the search takes over 5 s.

**Test.** `tests/reproductions/streams/account_with_long_history_cannot_be_revoked.py` fails on 0.2.0 and passed with
the fix. Also `PositionStoreTest.ASearchOfManyFilesTakesSeveralPagesAndMissesNothing`, which passed with the fix and
were not run on 0.2.0's logic.
