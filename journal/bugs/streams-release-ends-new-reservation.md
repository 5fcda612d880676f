# history 10: After a drain, a resume's new reservation is released at once

**Found by** an independent model-run test with a recorder and checker of clients' requests.

**Symptom.** 409 for a fifth of the resumes.

**Cause.** The release for the old secondary group ended a reservation of any epoch.

**Fix.** It ends only those up to its own epoch.

**Cost.** None.

**Test.** `tests/reproductions/history/resume_after_drain_gets_conflict.py` fails on 0.2.0 and passed with the fix.
