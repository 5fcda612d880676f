# A vanished viewer gets no `stream_ended` record if the owner changes within 40 s

**Found by** an independent model-run test of the runbooks.

**Cause.** A node dropped a report when the owner took it, so it was only in that owner's memory.

**Fix.** A node keeps the report for 40 polls and gives it to each new owner, with its age.

**Cost.** A node keeps up to 40,000 reports instead of 20,000, and scans them once a second.

**Test.** `StreamServiceTest.EachViewerIsLoggedOnceThroughChangesOfOwner`, which replaces
`runbooks/slow/owner_restart_loses_stream_record.py` in CI.
