# Streams escaped `revoke-streams`

**Found by** independent tests of accounts and of recorded histories, by a model.

**How it showed.** The command succeeded, and streams played on for good: those that were resumed during it, those that were resumed just after it if their group no longer had the title, and all of them
if the head-end had just restarted with an earlier clock.

**Cause.** The revocation was a clock reading, and was compared with the start of the stream's current viewer, which each resume replaced.

**Fix.** A stream stores `min_revocation_epoch` at its first reservation, and no viewer changes it. Neither it nor the revocation comes from a clock; see [the design](../title-revocation-without-clocks.md).

**Tests.** `RightsTest.AResumeDoesNotExempt*`, `ARevocationHoldsFor*` and `ARevocationCoversExactly*`; `test_a_title_revocation_covers_exactly_the_earlier_streams`.
