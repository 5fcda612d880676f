# D8: An outage of the viewers' network makes healthy nodes declare themselves faulty

**Found by** an independent model-run test of delivery: 200 of 225 viewers lost their network, and the group refused everyone for 4 s.

**Cause.** Eight stalled connections between two deliveries counted as a partition, even if no unit was due for a reachable viewer in that time.

**Fix.** The node first sends its view to every viewer as a probe, and lags only if none acknowledges anything within 350 ms. Bytes that were
delivered before the probe do not count.

**Cost.** A real partition is declared about 0.4 s later. Viewers' hedged requests do not wait for that.

**Tests.** `delivery/viewer_outage_marks_nodes_faulty.py` and `ContinuityTest.AnOutageOfMostViewersDisconnectsNoOtherViewer`.
