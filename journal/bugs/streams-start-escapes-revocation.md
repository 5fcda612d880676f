# K16: A playback that starts during a revocation escapes it

**Found by** a model-run review of the journal and the manual, and then reproduced.

**Symptom.** An admission that was delayed by 200 ms played on after the acknowledged revocation.

**Cause.** The gateway checked the link before the admission, and nothing checked it afterwards.

**Fix.** The gateway sends the link's id and signing time with each admission and resume. A stream counts as revoked
wherever its link's or account's revocation record covers it. Every group's owner has those records in memory and
applies them to each lookup, admission, resume and renewal, before and again after its write. An admission that
completed earlier is found by the search that follows the revocation's write.

**Cost.** New optional request fields.

**Test.** `tests/reproductions/known/playback_start_escapes_revocation.py` fails on 0.2.0 and passed with the fix. Also
`AccountTest.NoAdmissionEscapesAConcurrentRevocation`, which passed with the fix and were not run on 0.2.0's logic.
