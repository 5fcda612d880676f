# Admission counted CPU time that a group would not have

**Found by** an independent test of clusters whose limit is CPU time, by a model, from reading the code. Four machines of four nodes reached 87% after a kill, and were still admitting.

**Cause.** `EstimateCpuCapacity` made two assumptions.

1. A pool of cores with at least `group_size` nodes holds the group's dead nodes, so the survivors inherit their time. On machines with that many disks, each node belongs to another group, and the dead
   ones are on other machines. The limit of 80% became 91% for 7+1, 96% for 10+2 and 107% for 6+2.
2. Each group has an equal part of a pool, although another group may have filled the pool while it was alone.

**Fix.** Survivors inherit only from the group's nodes in the pool beyond the number of survivors, since any others may die elsewhere. A group gets at most what the other groups' measured work leaves.

**Cost.** Where CPU time is the limit, machines with `group_size` or more nodes admit 12.5% (7+1), 17% (10+2) or 25% (6+2) fewer viewers. Those did not fit after the reserved faults.

**Tests.** `CpuCapacityTest.SurvivorsInheritNoTimeFromADeadNodeOnAnotherMachine` and `AGroupGetsOnlyWhatABusierGroupLeavesOfTheirPool`.
