# record-2: After a restart of the head-ends, clock skew makes `max_streams` revoke the new viewer

**Found by** an independent model-run test with a record of clients' requests.

**Cause.** The head-ends' common clock was only in memory, so it went back when no running head-end had it.

**Fix.** Each node stores the highest start epoch that it has logged, and returns it with each read. An owner reads before
it admits, advances its clock, and tells the other head-ends at once. etcd would have lost the value in a wipe.

**Left.** Until a group that is down has recovered, the others can start streams in the order of their own last start.

**Cost.** 10 bytes in each frame of the position log.

**Test.** `record/start_clock_regresses_after_restart.py` failed before and passes.
