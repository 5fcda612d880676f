# groups-3: A drain repeats a copy that one disk refuses, and `--wait` never reports it

**Found by** an independent model-run test of the fixes for blocked drains and preparations, which had missed this case.

**Symptom.** The copy was written, refused and erased once a second.

**Cause.** The planner compares only a replica's mean share with the free space, and each attempt counted as progress.

**Fix.** The title's record keeps the refusal. For two minutes the planner chooses another group, or names the lack of space as the obstacle.

**Cost.** One additive field, only in etcd. Head-ends whose clocks differ by more than that ignore each other's refusals.

**Test.** `PlacementTest.AMoveThatADiskHasRefusedIsAnObstacleUntilItsRetry`, and `groups/slow/drain_repeats_refused_copy.py`, which fails without the fix.

## The refusal outlasted a deletion

**Found by** `test_drains_complete_despite_mirror_layers`, which failed in 5 of 9 runs on a fast file system.

**Cause.** Just after an ingest, the nodes' last status still shows the earlier free space. A preparation then started a copy that a disk refused,
and that refusal kept the drain away from the group for two minutes, although a deletion had freed the space a second later.

**Fix.** The refusal stores the group's written bytes according to the catalog, and ends when they fall. They omit writes in progress, so the
refused copy's own removal does not count, and they include retiring replicas, so the retry does not precede the erasure.
The free bytes of the status were rejected for this, because their delay is the cause. `PlacementTest.ARefusedMoveIsRepeatedOnceSpaceIsFreed` checks it.
