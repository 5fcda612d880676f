# rebuild-7: No fallback on the old disk while the new holder repaired inherited files

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** After a second failure, viewers waited for the repair.

**Cause.** Reinstatement required that the present holder lacks files.

**Fix.** After a second failure, a complete former holder without known damage also replaces a holder that is repairing
its own.

**Rejected approaches.** Reading through to the former holder alone left one stall on links of 8 Mbit/s, which it shared
with the repair.

**Cost.** None.

**Tests.** The tester's script `replace_does_not_fall_back_from_unverified_disk.py` failed before and passed with the
fix.
