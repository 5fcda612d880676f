# accounts-5: The listed position of a paused or resumed stream exceeds a shorter replacement

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** An admission at it got 400.

**Cause.** The fix of L28 covered only stopped streams of an older version.

**Fix.** The list of positions is always limited to the current version, and a lookup to the version in which the stream
would resume.

**Cost.** None.

**Test.** The tester's script `position_exceeds_replacement_after_resume.py` failed before the fix and passed with it.
