# New viewers are admitted ahead of those that a double fault has stalled

**Found by** the key `admissions_during_stalls` in a run of `double_failure_at_capacity.json`. In the second after a node's return, 66 viewers were admitted while 250 were stalled. The last of those continued 12 s later.

**Cause.** The head-end admits as soon as only one slot is faulty. Nodes ask for no new streams only once stalled viewers' units have waited for a while, and first units go before those.

**Fix.** A group that is over half full refuses for 3 s after it last had two faulty slots. One with less load has capacity for both, and admits at once.

**Not changed.** `dead_node_and_viewer_partition.json` admitted 48 viewers during the stalls of its last three, 9 s after the fault, when no node had a backlog any more.

**Cost.** Those 3 s of refusals.

**Test.** `StreamServiceTest.OnlyABusyGroupWaitsForItsStalledViewersAfterADoubleFault`. The scenario then admitted none during a stall instead of 70, and its last stall ended at 53 s instead of 56 and 58.
