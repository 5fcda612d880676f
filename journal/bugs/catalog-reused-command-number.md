# Lead: A request with the number of another command gets 200

**Found by** a model-run test of the fix for repeated replacements, and reproduced in the simulator.

**Symptom.** `PUT .../maintenance` for one node, with the number that another node's maintenance had used, was acknowledged and did nothing.
For a drain or a preparation, the second request took effect, and a late copy of the first could undo it.

**Cause.** The number alone identified a repetition.

**Fix.** A slot also stores a hash of the route, node and body. A drain or a preparation compares the value. Another request with the same number gets 409.

**Cost.** One additive field of a slot's assignment.

**Test.** `CommandOrderTest.ANumberIsRefusedForAnotherRequestThanItsFirst` fails without the fix.
