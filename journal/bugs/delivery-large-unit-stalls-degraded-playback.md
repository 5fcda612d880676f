# D7: Admission accepts a title whose large units cannot be reconstructed in time

**Found by** an independent model-run test of delivery: units that a node sends in 1.7 s stalled a single viewer while one node was dead.

**Cause.** The last hop verifies a reconstruction before it sends it, so a lost unit takes a link's time twice. Admission allowed 2 s for one, of a lead
time of 3 or 4 s.

**Fix.** Both transfers and 1 s for the failover must fit in the lead time: 1.5 s each, or 1 s for a title with longer units. Sending
slices before the verification would break the promise that nodes verify before they send. The catalog has no longest duration, so a title counts as having long
units if two consecutive ones exceed 4.1 s.

**Cost.** On links of 100 Mbit/s, the largest admissible unit falls from 23.7 MB to 17.8 or 11.8 MB. From 300 Mbit/s on, no unit is affected.

**Tests.** `delivery/large_unit_stalls_degraded_playback.py` and the bounds of `CanSendUnit` in `capacity_model_test.cc`.
