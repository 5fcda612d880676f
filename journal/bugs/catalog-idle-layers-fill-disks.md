# procedures-1 and 2: Idle mirror layers fill the disks, and block ingests and drains

**Found by** an independent model-run test of the documented procedures. 0.2.0 has both.

**Symptom.** After a peak or a released preparation in a nearly full group, every ingest failed, although titles and parity left room. A drain
never ended if the target had room for a title but not for its layers.

**Cause.** Only the storage budget withdrew additions, and they could take every free byte. A move always included the layers.

**Fix.** A group with under 25% of its disks unused withdraws the additions without viewers. Demand adds nothing within the last 3%, and below 2% the least
valuable additions go even with viewers; the gap prevents oscillation. Preparations are exempt. A drain that finds no target for the layers moves the title without them.

**Rejected.** Reclaiming on a refused ingest would need a signal from any head-end to the planner, and would refuse that ingest anyway.

**Cost.** A group that is over three quarters full rebuilds its layers at each peak, and has 3% less of its disks for them. Space returns only after `reclaim_delay_s` and the end of
the streams that use the layers; an ingest is refused until then. Idle additions can still block a title that needs over a quarter of a group's disks.

**Test.** `procedures/idle_mirrors_fill_disks.py`, `procedures/mirror_layers_block_drain.py` and `DemandPolicyTest.AdditionsWithinTheBudgetYieldDiskSpaceToTitles`.
The tester saw both scripts fail without the fix.
