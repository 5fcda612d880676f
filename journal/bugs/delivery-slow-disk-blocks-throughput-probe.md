# K31: A slow disk stalls viewers in simulated runs

**Found by** the simulated `slow_disk_during_seeks.json`, which stalled 9 to 78 viewers in each of seven seeds. The real runs had passed.

**Cause.** The simulator, not the node. A simulated read kept the rate of its start, so a disk that was slow for 4 s stayed busy for 23 s. A spare replaced its node, and the
next fault was a second one.

**Fix.** The simulated disk schedules only 200 ms of its queue ahead, and the rest follows its rate. The fault injector no longer waits for such a backlog before
its next fault, which makes the random simulation stricter.

**Cost.** None.

**Test.** The scenario, unchanged, passes in the simulator with seeds 138 to 143, with at least 1.9 s of slack.
