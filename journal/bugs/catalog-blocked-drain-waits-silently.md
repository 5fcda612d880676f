# procedures-4: `groups drain --wait` waits forever without a cause

**Found by** an independent model-run test of the documented procedures.

**Symptom.** The only other group had a dead node and no spare. The command printed nothing and never exited.

**Cause.** Only `rebalance --wait` had a limit, and no head-end reported why a replica stayed.

**Fix.** The catalog's summary names the obstacle while no move is possible: a dead node, a lack of space, another group size, damage, or no other group. The command
exits 1 with it after 30 s, and the drain continues. A rebuild in a target and a viewer who pins a replica are no obstacles.

**Cost.** One more field. The summary plans the moves while a group drains.

**Test.** `PlacementTest.ABlockedDrainNamesItsObstacle`, and `procedures/drain_waits_forever_for_dead_target.py`, which the tester saw fail without the fix.
