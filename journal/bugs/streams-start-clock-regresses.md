# record-2: After a restart of the head-ends, clock skew makes `max_streams` revoke the new viewer

**Found by** an independent model-run test with a record of clients' requests.

**Cause.** The head-ends' common clock was only in memory, so it went back when no running head-end had it.

**Fix.** Each node stores the highest start epoch that it has logged, and its lead over the node's own clock. A new owner reads that before
it admits, advances its clock, and tells the other head-ends at once. etcd would have lost the value in a wipe.

**First attempt.** Without the lead, the clock restarted at the last start, and a retry with `age_ms` was dated before
that. An independent model-run test found it: `takeover/retried_start_precedes_restored_clock.py`.

**Left.** Until a group that is down has recovered, the others can start streams in the order of their own last start
(`known/late_group_reorders_starts.py`).

**Cost.** About 15 bytes in each frame of the position log.

**Test.** `record/start_clock_regresses_after_restart.py` failed before and passes.
