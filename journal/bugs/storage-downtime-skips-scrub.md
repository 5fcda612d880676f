# K44: Scrubs that fell due while a node was down were skipped

**Found by.** A limit that the journal had recorded; a model-run test reproduced it.

**Symptom.** After 25 s of downtime in a period of 60 s, up to 11 of 30 corrupt replicas stayed unrepaired.

**Cause.** The schedule had no stored cursor.

**Fix.** `ScrubSchedule` stores the time up to which its scrubs are done, and makes up for up to one interval.

**Cost.** One small new file, `scrub.cursor`, written at most once a minute.

**Tests.** `tests/reproductions/known/node_downtime_skips_scrub.py` fails on 0.2.0 and passed with the fix.
`SlotRecoveryTest.AScrubThatFallsDueWhileTheNodeIsDownRunsAfterItsStart` uses the simulated clock.
