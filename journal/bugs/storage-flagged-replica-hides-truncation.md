# rebuild-6: A truncation went unnoticed in a replica with a lost piece

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** The group stayed `full`.

**Cause.** The file check skipped every flagged replica.

**Fix.** It skips a short file only if its size is the same as in the previous listing.

**Cost.** None.

**Tests.** The tester's script `flagged_replica_hides_lost_file.py` failed before and passed with the fix.
