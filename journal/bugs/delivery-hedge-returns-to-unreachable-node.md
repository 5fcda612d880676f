# A hedged request went to a node that the viewer could not reach

**Found by** `DualFaultTest.TwoNodesAreCutOffFromTheViewers`, after other changes had shifted the simulator's schedule. One of 30 seeds stalled a viewer, on 0.4.0 too.

**Cause.** Two nodes of a 6+2 group were cut off from the viewers. The viewer had excluded one, and the other was the sender of the reconstruction. A node that reaches no viewer is suspected for only 3 s, so the
first no longer counted as faulty. The hedge asked it for the stored unit, and nothing arrived until the second node's timeout.

**Fix.** The hedge of a reconstruction takes the other alternate sender also while the storing slot has not answered its exclusion or a probe.

**Test.** That test, which now passes with its own seed and the 29 others.
