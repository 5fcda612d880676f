# A test expected a drain to be slower than one command

**Found by** a full CI run on a host with several times more runnable threads than cores.

**Symptom.** `test_rebalance_and_drain_stall_no_viewer` started a drain and expected the next command, `groups remove`, to fail with "still holds". It printed "Removed group 0", 3.5 s after the drain had started.

**Cause.** The test. Nothing delayed the drain, which copies three titles of 2 MB and moves their streams. With a sleep of 6 s between the two commands, the test fails in the same way.

**Fix.** The refusal has a test of its own, in which a node of the only other group is down, so the replica cannot leave before the request. That test then starts the node, and checks that the drain and the removal succeed. The original test keeps its workload and its other assertions.

**Test.** `test_draining_group_is_not_removed_while_it_holds_a_replica`, which also passes with the sleep.
