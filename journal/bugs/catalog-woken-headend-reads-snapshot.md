# simulator: A head-end that wakes from a pause answers from a restored snapshot

**Found by** seed 17 of `stripecast-simulate --rollbacks`, after unrelated fixes had shifted its random draws.

**Symptom.** A lookup returned the version before an acknowledged replacement.

**Cause.** A change is acknowledged without a head-end that does not answer. etcd was restored to a snapshot that had all that this head-end knew, so it saw no rollback,
and it answered before its next periodic comparison with the nodes.

**Fix.** After a gap of over 0.8 s between its reads of etcd, a head-end compares the catalog with the witnesses before it answers a listing or a lookup.

**What remains.** If no node with the later stamp answers that comparison, the lookup is still answered from etcd; `PausedHeadendTest.ExpectedFailure*` shows it.
Nothing that the head-end can then reach differs from an etcd that was never restored, so the only right answer is `unavailable`.

**Tried.** Requiring a quorum of the witnesses after every gap took three lines, and corrected that test. It was not kept, because it cannot tell a restore from any delay of
0.6 s in etcd or the head-end. After one, a cluster without that quorum would refuse `titles --damaged`, which an abandonment needs, and the export of its intact groups' titles, until the nodes
return. A complete fix needs the rules of a starting head-end for each group, without the interruption of admissions that those imply.

**Cost.** One round of requests to the nodes after each such gap, for which those reads wait. Without a majority of the nodes, the first read took 2 s.
If etcd answers after 0.5 s or more, every read counts as a gap. With a proxy's delay of 0.5 and 0.9 s, reads took no longer than etcd did, also beside a paused node, and about 2 s more without a majority; none failed.

**Test.** That seed and `PausedHeadendTest` fail without the fix.
