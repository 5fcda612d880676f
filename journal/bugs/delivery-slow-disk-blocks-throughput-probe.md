# K31: A slow disk stalls viewers in simulated runs

**Found by** the simulated `slow_disk_during_seeks.json`. **Open.** It stalls 9 to 78 viewers in three seeds of 0.2.0, and 12 to 69 in four seeds after the other
fixes to delivery.

**Cause.** In one trace, a node whose disk was slow for 4 s lagged for 23 s, so a spare replaced it and the next fault was a second one. A probe waits for the reads of the
previous one, and a simulated read keeps the rate of its start. A real disk speeds up its queue when it recovers, and the real runs have passed.

**Tried.** Nothing. The simulated disk should follow a change of its rate before this says anything about the node.

**Test.** `scripts/simulate-scenario scenarios/faults/slow_disk_during_seeks.json` fails.
