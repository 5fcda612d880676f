# A resume ignored a report that a cut-off group had acknowledged

**Found by** an independent check of recorded histories, by a model.

**Symptom.** One report moved a stream out of a cut-off rack. That rack then acknowledged a stop at 11 s, and a plain resume started at 100 s.

**Cause.** A renewal with a position counted as proof that the old group gets no further report. Any other gateway can still use the ticket in the player's URL.

**Fix.** The position of such a stream is stale until the old group is fenced, which also fetches its reports, or is abandoned. [The design](../copy-obligations-and-origins.md) has the options.

**Test.** `CutOffOriginTest.AResumeWaitsForTheReportsThatTheOriginHasAcknowledgedSinceTheMove`, and `stripecast-simulate --positions`.
