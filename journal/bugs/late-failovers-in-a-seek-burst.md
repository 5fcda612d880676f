# A node served a loader's failover after the unit should have played

**Found by** an independent test of the data path's limits, by a model.

**Symptom.** One node was cut off while 70% of the viewers sought. 52 to 90 of about 240 loaders stalled, many of which had not sought.

**Cause.** A loader fails over 1.4 s before its deadline. The node raised that deadline to 3 s, and served seeks until 1.5 s before it. So behind any backlog of seeks, the unit left 0.1 s late.

**Fix.** The least deadline is 2 s, so an urgent request waits at most 0.5 s for seeks. `src/protocol/deadlines.h` has the times that depend on each other. See [the decision](../request-deadlines.md).

**Test.** `DeadlineOrderTest`, `QueuedSeekTest.AFailoverArrivesBeforeItsUnitPlays` and `scenarios/faults/loader_failover_is_late_during_seek_burst.json`.
