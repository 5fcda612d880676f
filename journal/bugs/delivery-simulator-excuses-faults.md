# K52: The simulator excuses real faults

**Found by** a reading of the playback checker. **Partly fixed.**

**Cause.** After one pause, any discarded unit that had not arrived was excused for the rest of the playback. The checker's playhead also ran on during a pause, which hid up to 2 s of excess in the buffer.

**Fix.** The playhead stops in a pause. A discarded unit is excused only if it exceeds the buffer and a node has had a fault since the last pause. Faults no longer wait for
[a slow disk's backlog](delivery-slow-disk-blocks-throughput-probe.md). The stricter checker found only [K58](delivery-excluded-node-keeps-sending.md) in 4,000 seeds.

**More viewers.** `stripecast-simulate --viewers 32` passed 599 of the seeds 1 to 600. Seed 352 refused a new viewer while one of four disks was slow, which the workload counts as a violation.
On an earlier commit, 199 of 200 passed: in a nearly idle group of three with one node partitioned, both others reported a shortfall, and a new viewer was refused. Neither cause
is established, and neither was tried on real processes. No viewer stalled without excuse or got a wrong byte or position.

**What remains.** CI's seeds have four viewers, and 32 are still far from capacity. The random simulation has neither TLS nor a gateway, and its congestion window counts bytes.

**K54.** The deleted test of a slow link whose sockets accept the full rate has two successors, `HealthMonitorTest.ASlowLinkLagsAlthoughItsQueueDropsSilently` and `LaggingNodeTest`. Seek loops no longer
gain a share that could be bounded: they get only spare capacity, which `SeekLoopTest` checks with 24 loops for each node.

**Cost.** None for users: only the checker changed.
