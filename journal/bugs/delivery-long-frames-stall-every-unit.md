# D11: A title with frames longer than 3 s stalls at every unit

**Found by** an independent model-run test of delivery: a slide show with one frame in 8 s, on a downlink of twice its bitrate.

**Cause.** A unit of any length was released at most 3 s before its deadline.

**Fix.** That of [D6](delivery-three-second-units-stall-failover.md). Units are still released in order, so a long frame directly after a short unit starts at
most one buffer before its deadline, and stalls if its transfer takes longer than that.

**Cost.** As for D6.

**Tests.** `delivery/long_frames_stall_every_unit.py` and `ContinuityTest.LongFramesPlayOnASufficientDownlinkThroughAPauseOfTheViewer`.
