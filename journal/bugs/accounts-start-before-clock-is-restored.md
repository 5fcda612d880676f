# After a restart with earlier clocks, `max_streams` revoked the new viewer

**Found by** an independent test of the core, by a model.

**How it showed.** Two head-ends restarted with clocks that were 10 minutes earlier. 6 and 11 of 40 starts during the restart ranked as the oldest, so their own viewers were revoked.

**Cause.** A start read the head-ends' common clock before a group's recovery, or a peer, had restored it.

**Fix.** A reading says whether it includes a recovery. A start or resume waits for up to 1.1 s for that, and then gets 503, as it would from a group without an owner. If a live peer does not answer, it proceeds,
because that peer may own every group and the request can still reach it through the nodes.

**Test.** `RightsTest.AStartDuringARestartWithEarlierClocksDisplacesTheOlderStream`.
