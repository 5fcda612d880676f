# D6: Titles with 3 s GOPs have no slack for a failover on the minimum downlink

**Found by** an independent model-run test of delivery: a pause of one node stalled up to 9 of 32 viewers.

**Cause.** A unit was released when all of it fitted in the buffer, 3 s before its deadline, and its transfer could take those 3 s.

**Fix.** The buffer fills only as bytes arrive, so a slow transfer may begin sooner. `UnitPlanner::GetEarlyStart` moves the start of a unit of over 2 s
so that it ends 2 s before the deadline, as a unit of 2 s does. Until the unit fits, its sender sends only what the measured downlink
carries in that time, so a wrong estimate cannot complete it early. Viewer and nodes derive this from the schedule's existing fields.

**Cost.** None for units of up to 2 s, fast downlinks or gateways.

**Tests.** `delivery/three_second_units_stall_failover.py` and `ContinuityTest.UnitsOfThreeSecondsSurviveAPauseOnTheSlowestSufficientDownlink`.
