# A group of three that loses power and a disk as it is formed stays unavailable

**Found by** the history recorder, seed 911. The power failed 0.3 s after `groups add`, and one of the new group's nodes returned with an empty disk. Open.

**Cause.** No node had completed its first catch-up. The two with disks wait for the third, and its new disk gets no slot while the others count as unrebuilt. The group has no data, and the others' calls succeed,
but it cannot be removed, and a drain of another group did not finish. A group of eight recovered from the same steps in one run, as did a group of three of which only one node stopped. Groups of four were not tried.

**Remedy.** `groups abandon` is refused while its nodes answer. Stop them, abandon the group, start them, and add it again.

A fix might let a group's first holders skip their catch-up. It was not tried, since it changes the rule that protects positions from empty disks.

**Test.** `FormationTest.ExpectedFailureAGroupOfThreeSurvivesAPowerLossAndALostDiskAtOnce`, which also checks the remedy.
