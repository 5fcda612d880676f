# core-2: With clock skew, the limit revokes the new viewer

**Found by** an independent model-run test of the core.

**Symptom.** With a head-end 5 s behind, the newer stream was revoked, and the positions listed the older one.

**Cause.** Streams were ordered by the wall clock of whichever head-end took the request.

**Fix.** Head-ends exchange a reading twice a second and all follow the latest clock (`PeerMonitor`). Starts and resumes
are ordered by that clock, which never goes back while a head-end runs.

**Rejected or left.** Head-ends that cannot reach each other at all from their start order by their own clocks.

**Cost.** One small request between each pair of head-ends every 0.25 s.

**Test.** The tester's script `clock_skew_revokes_newest_viewer.py` failed before the fix and passed with it. Also
`AccountTest.TheLimitSparesTheLatestViewerWhateverTheClocks`, which passed with the fix and were not run on 0.2.0's
logic.
