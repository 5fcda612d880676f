# formation-1 (remainder): A title without any intact manifest is not listed as damaged

**Found by** an independent model-run test of the catalog's fixes.

**Symptom.** With every copy of one manifest corrupt, `titles --damaged` was empty and the group stayed `rebuilding` for
good.

**Cause.** A failed fetch of a manifest was always `unavailable`, so the verification retried it forever and set no damage
flag.

**Fix.** The fetch fails with `data_loss` if one slot has a corrupt copy and every other one a corrupt copy or none. The
node then flags the replica, no longer counts it as unverified, and keeps retrying.

**Cost.** None.

**Tests.** `SlotRecoveryTest.ATitleWithoutAnIntactManifestIsDamagedUntilOneReturns` failed before the fix.
