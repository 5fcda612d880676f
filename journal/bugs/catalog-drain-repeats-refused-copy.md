# groups-3: A drain repeats a copy that one disk refuses, and `--wait` never reports it

**Found by** an independent model-run test of the fixes for blocked drains and preparations, which had missed this case.

**Symptom.** The copy was written, refused and erased once a second.

**Cause.** The planner compares only a replica's mean share with the free space, and each attempt counted as progress.

**Fix.** The title's record keeps the refusal. For two minutes the planner chooses another group, or names the lack of space as the obstacle.

**Cost.** One additive field, only in etcd. Space that is freed meanwhile is used up to two minutes later. Head-ends whose clocks differ by more than that ignore each other's refusals.

**Test.** `PlacementTest.AMoveThatADiskHasRefusedIsAnObstacleUntilItsRetry`, and `groups/slow/drain_repeats_refused_copy.py`, which fails without the fix.
