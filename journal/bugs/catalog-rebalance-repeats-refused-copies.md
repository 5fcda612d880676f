# Lead: A rebalance repeats refused copies without end

**Found by** a model-run reading of the fix for drains, and shown in the planner's unit test, not on real processes.

**Cause.** A disk refuses a copy only when it is full, and the planner avoided that move for two minutes. With two titles whose copies take longer,
the first refusal had expired when the second arrived, so the plan was never complete.

**Fix.** A refusal names the rebalance in which it occurred, and that rebalance does not repeat it. A drain still does, because it must move the title.

**Cost.** One field in etcd. Space that is freed during a rebalance is used for such a title only by the next one.

**Test.** `PlacementTest.ARebalanceDoesNotRepeatTheMovesThatADiskHasRefused` fails without the new condition.

**The opposite case.** An independent model-run test of that fix freed the space and repeated `groups rebalance --wait` within two minutes. The command
moved nothing and said that the groups were balanced, because the two minutes also applied to an earlier rebalance's refusal. A rebalance now heeds only its own
refusals, and its message no longer claims a balance that a full disk has prevented. A new assertion of the same unit test failed before the change.
