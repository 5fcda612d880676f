# record-2: After a restart of the head-ends, clock skew makes `max_streams` revoke the new viewer

**Found by** an independent model-run test with a record of clients' requests.

**Cause.** The head-ends' common clock was only in memory, so it went back when no running head-end had it.

**Fix.** Each node stores the highest start epoch that it has logged, and its lead over the node's own clock. A new owner reads that before
it admits, advances its clock, and tells the other head-ends at once. etcd would have lost the value in a wipe.

**First attempt.** Without the lead, the clock restarted at the last start, and a retry with `age_ms` was dated before
that. An independent model-run test found it: `takeover/retried_start_precedes_restored_clock.py`.

**A group that stays down.** Only the groups that had started a stream knew the clock, so the others could start a later stream with an earlier
time (`known/late_group_reorders_starts.py`, which failed before and passes). Each poll of an owner now carries a reading, so every group that is up has it within a second.

**Cost.** About 15 bytes in each frame of the position log.

**Test.** `record/start_clock_regresses_after_restart.py` failed before and passes.
