# A skip or a higher speed delays the loader's failover

**Found by.** An independent test of the clients and pages, by a model.

**How it showed.** With a paused node and a buffer of 6 s, a skip of 2.5 s or a doubled speed froze the picture for 0.6 to 1.3 s.

**Cause.** A deadline within 6 s was never revised, because a repeated request would lose its position in the node's queue. But the same value timed the failover.

**Fix.** A download has one `Deadline`, which a skip or a higher speed advances. The running transfer reschedules its failover, and later requests carry the new time. The open request stays.

**Cost.** The holder still has the old deadline, so on a full group an alternate may reconstruct a unit that the holder would have sent.

**Test.** `test_failover_follows_an_advanced_deadline`.
