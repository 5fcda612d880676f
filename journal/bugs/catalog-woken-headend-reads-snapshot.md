# simulator: A head-end that wakes from a pause answers from a restored snapshot

**Found by** seed 17 of `stripecast-simulate --rollbacks`, after unrelated fixes had shifted its random draws.

**Symptom.** A lookup returned the version before an acknowledged replacement.

**Cause.** A change is acknowledged without a head-end that does not answer. etcd was restored to a snapshot that had all that this head-end knew, so it saw no rollback,
and it answered before its next periodic comparison with the nodes.

**Fix.** After a gap of over 0.8 s between its reads of etcd, a head-end compares the catalog with the witnesses before it answers a listing or a lookup.

**The remainder.** If no node with the later stamp answered that comparison, the lookup was still answered from etcd.
Nothing that the head-end can then reach differs from an etcd that was never restored, so the only right answer is `unavailable`.

**Tried first.** Requiring a quorum of the witnesses after every gap took three lines. It was undone, because it cannot tell a restore from any delay of
0.6 s in etcd or the head-end. After one, a cluster without that quorum would refuse `titles --damaged`, which an abandonment needs, and the export of its intact groups' titles.

**Fix of the remainder.** Each comparison now records the gap count at which its stamp was sent, and reads apply the rules of a starting head-end to the last gap.
A listing or an unknown name needs more than half of the witnesses. A known title needs their quorum, or a read quorum of one group that serves it, since every acknowledged
change has left its stamp there. An export needs that group anyway, so it needs no exemption that would give it an old version; a parameter for one was rejected for that reason.
`titles --damaged` answers and says that it may be incomplete. Admissions of known titles do not wait. A gap starts a round at once, so that an unknown name is not refused until the periodic one.

**Cost of that.** With half of the witnesses down, as when one of two groups is, listings and unknown names fail after the first gap, as they did after a restart.

**Cost.** One round of requests to the nodes after each such gap, for which those reads wait. Without a majority of the nodes, the first read took 2 s.
If etcd answers after 0.5 s or more, every read counts as a gap. With a proxy's delay of 0.5 and 0.9 s, reads took no longer than etcd did, also beside a paused node, and about 2 s more without a majority; none failed.

**Test.** That seed and `PausedHeadendTest` fail without the fix. `ExportsAndListsDamagedTitlesWithoutTheWitnesses` covers what must still work.
