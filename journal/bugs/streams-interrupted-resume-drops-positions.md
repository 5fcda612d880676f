# accounts-4: After an interrupted resume, the earlier playback's reports are dropped

**Found by** an independent model-run test of the fixes for accounts.

**Symptom.** A seek got 200, and the next resume started at the old position.

**Cause.** The resume's record in another group had a new position version, although its ticket was never granted.

**Fix.** A resume that needs a new reservation keeps the position's version until its viewer reports.

**Cost.** None.

**Test.** The tester's script `interrupted_resume_drops_later_positions.py` failed before the fix and passed with it.
