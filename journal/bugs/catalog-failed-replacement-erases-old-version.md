# catalog 8: A failed replacement and the abandonment of its group erase the old version

**Found by** an independent model-run test of the catalog.

**Symptom.** The acknowledged version was erased from a healthy group.

**Cause.** `IsCurrentVersionDurable` was vacuously true once the new version had no replica, which released the old
one's withdrawal.

**Fix.** While the named version is lost, no earlier one is withdrawn. The owner asks the earlier version's nodes. If
none knows of the replacement, it was not acknowledged, and that version is current again. Requests for the title fail
with `unavailable` until then.

**Rejected.** Deciding by `needs_marker_quorum` alone would undo acknowledged replacements: the flag is cleared after
the acknowledgement, and a restore sets it on every replica.

**Cost.** One additive record field.

**Test.** `tests/reproductions/catalog/failed_replacement_erases_old_version.py` fails on 0.2.0 and passed with the fix.
`AbandonmentTest` forces both orders in the simulator, with and without a wipe of etcd.
