# rebuild-2: Titles stayed unplayable after the old holder had returned

**Found by.** A model-run test of this round's storage fixes.

**Symptom.** Viewers waited until the spare had copied the lost pieces. The fix of storage 2 had introduced this.

**Cause.** Only repairs read from a former holder.

**Fix.** Any failed read of a piece, for a viewer, a chain or an export, falls back on the former holders.

**Cost.** Such a piece crosses one more link until it is repaired.

**Tests.** The tester's script `returned_holder_does_not_restore_playback.py` failed before and passed with the fix.
