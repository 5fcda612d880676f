# G7: on a full gateway, the ninth quick skip waits 25 s and gets 503

**Found by** an independent model-run test of the gateway.

**Symptom.** The request expires, and the nodes are never asked.

**Cause.** After its reserved seeks were spent, a playback waited for its turn on spare capacity, which can be minutes
away, and ignored the refill of the reserved ones.

**Fix.** It tries again at the earlier of the two times. The script's twelfth skip takes 4.8 s.

**Cost.** None.

**Tests.** `tests/reproductions/gateway/full_gateway_refuses_seek.py`;
`ExcessLimiterTest.OccasionalSeeksNeedNoSpareCapacity`.
