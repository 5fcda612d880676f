# A test's second failure came after the rebuild of the first

**Found by** a full CI run on a host with several times more runnable threads than cores.

**Symptom.** `test_second_failure_gets_no_spare_until_the_first_holder_is_reinstated` found a spare in the slot of the second failed node.

**Cause.** The test. After the first node was suspected, it had 2.5 s to kill the second: `spare_delay_s`, and a rebuild of 0.5 s. It ran `stripecast status` at least twice in that time, and was late. The head-end's log has `rebuild_completed` for the first slot 2 s before `node_suspected` for the second, so these were two single failures, and each correctly got a spare. With a sleep of 4 s before the kill, the test fails in the same way.

**Fix.** The spares are down until the second node has been killed. The delays and the assertions are unchanged.

**Test.** The same one, which now also passes with the sleep.
