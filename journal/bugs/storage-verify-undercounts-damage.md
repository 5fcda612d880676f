# `verify` reports fewer damaged pieces than there were

**Found by** a run of the whole test suite on a loaded host.

**Symptom.** `test_verify_repairs_data_parity_and_manifests` failed once, with one damaged and repaired piece instead of
two.

**Cause.** The first damage that a scrub finds queues a background scrub of the same replica. That one overtook it, and
repaired the second piece before the first had read it. A read for a viewer could do the same.

**Fix.** A scrub also counts the pieces that any other read has found damaged since it began. Making the background scrub
wait was rejected, because the verification after a rebuild would then wait for idle capacity.

**Cost.** None.

**Tests.** `SlotRecoveryTest.VerifyCountsDamageThatAnotherScrubRepairsAheadOfIt`, which fails without the fix.
