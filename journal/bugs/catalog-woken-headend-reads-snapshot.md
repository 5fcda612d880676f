# simulator: A head-end that wakes from a pause answers from a restored snapshot

**Found by** seed 17 of `stripecast-simulate --rollbacks`, after unrelated fixes had shifted its random draws.

**Symptom.** A lookup returned the version before an acknowledged replacement.

**Cause.** A change is acknowledged without a head-end that does not answer. etcd was restored to a snapshot that had all that this head-end knew, so it saw no rollback,
and it answered before its next periodic comparison with the nodes.

**Fix.** After a gap of over 0.8 s between its reads of etcd, a head-end compares the catalog with the witnesses before it answers a listing or a lookup.

**What remains.** If no node with the later stamp answers that comparison, the lookup is still answered from etcd. No test covers that.

**Cost.** One round of requests to the nodes after each such gap, for which those reads wait. Without a majority of the nodes, the first read took 2 s.

**Test.** That seed and `PausedHeadendTest` fail without the fix.
