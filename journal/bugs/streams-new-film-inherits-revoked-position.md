# renditions-3: A new film inherits the position of a deleted film's revoked stream

**Found by** an independent model-run test of the fixes for playbacks.

**Symptom.** It started at 48 s.

**Cause.** The gateway copied a revoked stream's position without comparing its version with `first_version`.

**Fix.** Such a stream gets 404.

**Cost.** None.

**Test.** The tester's script `new_film_inherits_revoked_position.py` failed before the fix and passed with it.
